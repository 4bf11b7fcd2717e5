package replication_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
)

// nullMachine does no work, so that a benchmark measures replication alone.
type nullMachine struct{ applied, durable atomic.Uint64 }

func (m *nullMachine) AppliedIndex() uint64 { return m.applied.Load() }
func (m *nullMachine) DurableIndex() uint64 { return m.durable.Load() }
func (m *nullMachine) RequestFlush()        { m.durable.Store(m.applied.Load()) }
func (m *nullMachine) Close() error         { return nil }
func (m *nullMachine) Destroy() error       { return nil }

func (m *nullMachine) Apply(_ []replication.Command, lastIndex uint64) error {
	m.applied.Store(lastIndex)
	return nil
}

// startNullCluster starts three nodes on the real disk, and returns each group's leader.
func startNullCluster(b *testing.B, groupCount int) (*replicationtest.Cluster, []*replication.Group) {
	b.Helper()
	groups := make([]uint32, groupCount)
	for i := range groups {
		groups[i] = uint32(i + 1)
	}
	var machines sync.Map // survives a restart, as a disk would
	c := replicationtest.Start(b, replicationtest.Options{
		Groups: groups,
		OpenStateMachine: func(node *testNode, group *replication.Group) (replication.StateMachine, error) {
			machine, _ := machines.LoadOrStore(fmt.Sprint(node.Name, "/", group.ID()), &nullMachine{})
			return machine.(*nullMachine), nil
		},
	})
	c.WaitUntilHealthy()
	leaders := make([]*replication.Group, groupCount)
	for i, group := range groups {
		_, leaders[i] = c.WaitForLeader(group)
	}
	return c, leaders
}

func measureCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWrites offers 750-byte commands at a fixed rate, in bursts 200 us apart.
// CPU covers all three replicas. Run it with -benchtime=1000000x.
func BenchmarkWrites(b *testing.B) {
	for _, load := range []struct{ groupCount, rate int }{{1, 40_000}, {1, 120_000}, {64, 40_000}, {64, 120_000}, {1024, 120_000}} {
		b.Run(fmt.Sprintf("groups=%d/rate=%d", load.groupCount, load.rate), func(b *testing.B) {
			_, leaders := startNullCluster(b, load.groupCount)
			command, latencies := make([]byte, 750), make([]time.Duration, b.N)
			var pending sync.WaitGroup
			var reportOnce sync.Once
			b.ReportAllocs()
			b.ResetTimer()
			start, startCPU := time.Now(), measureCPU(b)
			for i := range b.N {
				for time.Since(start) < time.Duration(i)*time.Second/time.Duration(load.rate) {
					_ = syscall.Nanosleep(&syscall.Timespec{Nsec: 200_000}, nil)
				}
				sendTime := time.Now()
				pending.Add(1)
				leaders[rand.IntN(len(leaders))].ProposeAsync(command, func(_ []byte, err error) {
					if latencies[i] = time.Since(sendTime); err != nil {
						reportOnce.Do(func() { b.Error(err) })
					}
					pending.Done()
				})
			}
			pending.Wait()
			b.StopTimer()
			b.ReportMetric(float64((measureCPU(b)-startCPU).Microseconds())/float64(b.N), "cpu-us/op")
			slices.Sort(latencies)
			b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// BenchmarkAttachments replicates 4 MiB attachments from 8 proposers.
func BenchmarkAttachments(b *testing.B) {
	_, leaders := startNullCluster(b, 8)
	data := make([]byte, 4<<20)
	b.SetBytes(int64(len(data)))
	b.ResetTimer()
	startCPU := measureCPU(b)
	var proposers sync.WaitGroup
	var count atomic.Int64
	for _, leader := range leaders {
		proposers.Go(func() {
			for count.Add(1) <= int64(b.N) {
				if _, err := leader.ProposeAttachment(b.Context(), nil, data); err != nil {
					b.Error(err)
				}
			}
		})
	}
	proposers.Wait()
	b.StopTimer()
	b.ReportMetric(float64((measureCPU(b)-startCPU).Microseconds())/float64(4*b.N), "cpu-us/MiB")
}

// BenchmarkIdle reports the CPU that one node spends on groups without traffic.
func BenchmarkIdle(b *testing.B) {
	for _, groupCount := range []int{64, 1024} {
		b.Run(fmt.Sprint("groups=", groupCount), func(b *testing.B) {
			startNullCluster(b, groupCount)
			time.Sleep(time.Second)
			start, startCPU := time.Now(), measureCPU(b)
			for b.Loop() {
				time.Sleep(time.Second)
			}
			b.ReportMetric(100*float64(measureCPU(b)-startCPU)/float64(time.Since(start))/3, "%core/node")
		})
	}
}

// BenchmarkFailover reports the time from a leader's failure until all its groups have acknowledged a write elsewhere.
func BenchmarkFailover(b *testing.B) {
	for name, fail := range map[string]func(c *replicationtest.Cluster){
		"stop":    func(c *replicationtest.Cluster) { c.Nodes[0].Stop() },
		"isolate": func(c *replicationtest.Cluster) { c.Isolate(c.Nodes[0]) },
		"cut-outgoing": func(c *replicationtest.Cluster) {
			c.Cut(c.Nodes[0], c.Nodes[1])
			c.Cut(c.Nodes[0], c.Nodes[2])
		},
		"cut-incoming": func(c *replicationtest.Cluster) {
			c.Cut(c.Nodes[1], c.Nodes[0])
			c.Cut(c.Nodes[2], c.Nodes[0])
		},
	} {
		b.Run(name, func(b *testing.B) { measureFailover(b, fail) })
	}
}

func measureFailover(b *testing.B, fail func(*replicationtest.Cluster)) {
	c, _ := startNullCluster(b, 64)
	var total, longest time.Duration
	for b.Loop() {
		start := time.Now()
		fail(c)
		for group := range uint32(64) {
			c.WaitUntil("a write succeeds", func() bool {
				return slices.ContainsFunc(c.Nodes[1:], func(node *testNode) bool {
					_, err := node.Group(group+1).Propose(b.Context(), nil)
					return err == nil
				})
			})
		}
		total, longest = total+time.Since(start), max(longest, time.Since(start))
		if c.Heal(); c.Nodes[0].Host() == nil {
			c.Nodes[0].Start()
		}
		c.WaitUntilHealthy()
	}
	b.ReportMetric(total.Seconds()*1000/float64(b.N), "mean-ms")
	b.ReportMetric(longest.Seconds()*1000, "max-ms")
}
