package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/client"
)

// startCheckedLoad writes, deletes and reads back rows through a client that keeps its first schema. The returned
// function stops it, and fails the test unless every request succeeded and each copy has exactly the acknowledged rows.
func (s *session) startCheckedLoad() (stopAndCheck func()) {
	const writerCount, firstID, keyCount = 4, 1000, 50
	connection, stop, ledger := s.connect(s.cluster.Config), make(chan struct{}), map[int]string{}
	var mutex sync.Mutex
	var writers errgroup.Group
	changeRow := func(id int, status string) (err error) {
		key, row := client.Row{"shipment_id": id, "account_id": id}, client.Row{"status": status}
		maps.Copy(row, key)
		mutex.Lock()
		_, exists := ledger[id]
		deletes := exists && rand.IntN(4) == 0
		if ledger[id] = status; deletes {
			delete(ledger, id)
		}
		mutex.Unlock()
		switch {
		case deletes:
			_, err = connection.Delete(s.Context(), key)
			return err
		case exists:
			_, err = connection.Update(s.Context(), row)
		default:
			_, err = connection.Insert(s.Context(), row)
		}
		if stored, readErr := connection.Get(s.Context(), key); stored.Row["status"] != status {
			return errors.Join(err, readErr, fmt.Errorf("row %d is %v, expected status %s", id, stored.Row, status))
		}
		return err
	}
	for writer := range writerCount {
		writers.Go(func() error {
			for count := 0; ; count++ {
				if err := changeRow(firstID+writer*keyCount+rand.IntN(keyCount), fmt.Sprint(count)); err != nil {
					return err
				}
				select {
				case <-stop:
					return nil
				case <-time.After(5 * time.Millisecond):
				}
			}
		})
	}
	return func() {
		s.Helper()
		close(stop)
		s.requireNoError(writers.Wait())
		s.runCommands("wait --until caught-up", "verify")
		for _, from := range []string{"total", "shards", "search"} {
			actual := map[int]string{}
			for line := range strings.Lines(s.run(0, "", "export --from "+from)) {
				var row struct {
					ID     int `json:"shipment_id"`
					Status string
				}
				if s.requireNoError(json.Unmarshal([]byte(line), &row)); row.ID >= firstID {
					actual[row.ID] = row.Status
				}
			}
			if !maps.Equal(actual, ledger) {
				s.Errorf("%s has %v, expected %v", from, actual, ledger)
			}
		}
	}
}
