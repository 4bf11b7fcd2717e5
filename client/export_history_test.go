package client_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/harness/clienttest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

func TestResumedExportFailsOnlyIfItCanMixTwoHistories(t *testing.T) {
	for _, test := range []struct {
		name string
		// historyIDs has the ScanResult.HistoryID before and after the interruption.
		historyIDs  [2]uint64
		resumedAt   change.Version
		changesRow  bool
		expectedErr error
	}{
		{"handoff", [2]uint64{1, 1}, change.Version{Epoch: 2, Position: 1}, true, nil},
		{"restart without a loss", [2]uint64{1, 2}, change.Version{Epoch: 1, Position: 2 * change.MinJump}, false, nil},
		{"recovery in a new epoch", [2]uint64{1, 2}, change.Version{Epoch: 2, Position: 1}, true, client.ErrUnavailable},
		{"new epoch in an older cluster", [2]uint64{}, change.Version{Epoch: 2, Position: 1}, true, client.ErrUnavailable},
		{"jump of the write side", [2]uint64{1, 1}, change.Version{Epoch: 1, Position: 2 * change.MinJump}, true, client.ErrUnavailable},
		{"lower position", [2]uint64{1, 1}, change.Version{Epoch: 1, Position: 10}, true, client.ErrUnavailable},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster, c := startCluster(t)
			expectError(t, nil, putAccounts(t.Context(), c, 20))
			var pageCount atomic.Int64
			cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
				if call.Method != change.MethodExport {
					return call.Serve()
				}
				send := call.Send
				call.Send = func(page []byte) error {
					if pageCount.Add(1) != 2 {
						return send(page)
					} else if test.changesRow {
						return errors.Join(dropResult(c.Put(t.Context(), newShipment(0, "changed"))), errDown)
					}
					return errDown
				}
				var result change.ScanResult
				body, err := call.Serve()
				if err != nil {
					return nil, err
				}
				err = wire.Unmarshal(body, &result)
				result.HistoryID = test.historyIDs[0]
				if pageCount.Load() >= 2 {
					result.HistoryID = test.historyIDs[1]
					result.Snapshots[0].Low, result.Snapshots[0].High = test.resumedAt, test.resumedAt
				}
				var scan change.Scan
				if err = errors.Join(err, wire.Unmarshal(call.Body, &scan)); len(scan.Columns) == 0 {
					result.HistoryID = 0
				}
				return wire.Marshal(&result), err
			})
			_, err := c.Export(t.Context(), client.ExportOptions{From: client.Total}, func([]client.EncodedRow) error { return nil })
			expectError(t, test.expectedErr, err)
		})
	}
}
