package operator

import (
	"bufio"
	"context"
	"encoding/base32"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

func startBenchmarkCluster(b *testing.B) *config.Config {
	cluster := must(localcluster.Up(b.Context(), localcluster.Options{
		GenerateOptions: config.GenerateOptions{Directory: b.TempDir()}, Executable: executable, IsTemporary: true,
	}))
	b.Cleanup(func() { _ = cluster.Stop(context.Background()) })
	return cluster.Config
}

// formatShipment returns the JSON members outside the key, with details of the given length.
func formatShipment(random *rand.Rand, detailsBytes int) string {
	noise := make([]byte, detailsBytes*5/8)
	for index := range noise {
		noise[index] = byte(random.Uint32())
	}
	return fmt.Sprintf(`"status":"status %d","carrier":"carrier %d","origin":"city %d","destination":"city %d","tracking_number":"RV%010d",`+
		`"description":"pallet of %d machine parts","weight_grams":%d,"created_at":"%[8]s","updated_at":"%[8]s","details":"%s"`,
		random.IntN(8), random.IntN(20), random.IntN(200), random.IntN(200), random.Int64N(1e10), random.IntN(99), random.IntN(1e6),
		time.Unix(1.7e9+random.Int64N(1e7), 0).UTC().Format(time.RFC3339), base32.StdEncoding.EncodeToString(noise))
}

// BenchmarkTransfer times the commands as processes, on rows of about 750 bytes. Run it with -benchtime 1x.
func BenchmarkTransfer(b *testing.B) {
	for _, rowCount := range []int{10, 500_000} {
		b.Run(fmt.Sprintf("%d rows", rowCount), func(b *testing.B) {
			cluster, directory, random := startBenchmarkCluster(b), b.TempDir(), rand.New(rand.NewPCG(1, 0))
			jsonFile, csvFile := must(os.Create(filepath.Join(directory, "rows.jsonl"))), must(os.Create(filepath.Join(directory, "rows.csv")))
			defer func() { _, _ = jsonFile.Close(), csvFile.Close() }()
			writer := bufio.NewWriter(jsonFile)
			for index := range rowCount {
				fmt.Fprintf(writer, `{"shipment_id":%d,"account_id":%d,%s}`+"\n", index, random.IntN(50_000), formatShipment(random, 616))
			}
			must(0, writer.Flush())
			runCommand := func(output io.Writer, arguments ...string) *os.ProcessState {
				var stderr strings.Builder
				command := exec.Command(executable, append(arguments, "--config", cluster.Path)...)
				if command.Stdout, command.Stderr = output, &stderr; command.Run() != nil {
					b.Fatalf("%v fails: %s", arguments, &stderr)
				}
				return command.ProcessState
			}
			timeCommand := func(name string, arguments ...string) {
				b.Run(name, func(b *testing.B) {
					var state *os.ProcessState
					for b.Loop() {
						state = runCommand(nil, arguments...)
					}
					b.ReportMetric(float64(rowCount*b.N)/b.Elapsed().Seconds(), "rows/s")
					b.ReportMetric(float64(state.UserTime()+state.SystemTime())/1e3/float64(rowCount), "cpu-us/row")
					b.ReportMetric(float64(state.SysUsage().(*syscall.Rusage).Maxrss)/1024, "rss-MiB")
				})
			}
			timeCommand("validate jsonl", "import", "--dry-run", jsonFile.Name())
			timeCommand("import jsonl", "import", jsonFile.Name())
			for _, format := range []string{"jsonl", "csv", "parquet"} {
				timeCommand("export "+format, "export", "--from", "total", "--format", format)
			}
			runCommand(csvFile, "export", "--from", "total", "--format", "csv")
			timeCommand("validate csv", "import", "--dry-run", csvFile.Name())
			timeCommand("import csv", "import", csvFile.Name())
		})
	}
}

// BenchmarkHTTP sends requests in a closed loop to one gateway.
func BenchmarkHTTP(b *testing.B) {
	cluster := startBenchmarkCluster(b)
	url, token := cluster.GetHTTPURL(&cluster.ListNodes(config.RoleGateway)[0]), must(cluster.ReadAdminToken())
	caller := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	sendRequest := func(method string, key int, body string) error {
		request := must(http.NewRequest(method, fmt.Sprintf("%s/v1/rows/%d/%d", url, key, key), strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := caller.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if _, err = io.Copy(io.Discard, response.Body); response.StatusCode >= http.StatusMultipleChoices {
			return fmt.Errorf("%s returns %s", method, response.Status)
		}
		return err
	}
	for _, test := range []struct{ detailsBytes, connectionCount int }{{616, 1}, {616, 256}, {1_000_000, 1}} {
		row := "{" + formatShipment(rand.New(rand.NewPCG(1, 0)), test.detailsBytes) + "}"
		for _, request := range [][2]string{{http.MethodPut, row}, {http.MethodGet, ""}} {
			b.Run(fmt.Sprintf("%s %d bytes, %d connections", request[0], len(row), test.connectionCount), func(b *testing.B) {
				for key := range test.connectionCount {
					must(0, sendRequest(http.MethodPut, key, row))
				}
				b.ResetTimer()
				timeRequests(b, test.connectionCount, func(key int) error { return sendRequest(request[0], key, request[1]) })
			})
		}
	}
}

func timeRequests(b *testing.B, connectionCount int, sendRequest func(key int) error) {
	var next atomic.Int64
	var connections sync.WaitGroup
	latencies := make([]time.Duration, b.N)
	for key := range connectionCount {
		connections.Go(func() {
			for index := next.Add(1) - 1; index < int64(b.N) && !b.Failed(); index = next.Add(1) - 1 {
				started := time.Now()
				if err := sendRequest(key); err != nil {
					b.Error(err)
				}
				latencies[index] = time.Since(started)
			}
		})
	}
	connections.Wait()
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
	b.ReportMetric(latencies[b.N/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1e3, "p99-ms")
}
