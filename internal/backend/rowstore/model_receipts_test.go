package rowstore

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// receiptModel is the reference model of the total table's receipts: the last write of each session, which a retry must
// return until the generation after its own has ended.
type receiptModel struct {
	*testReplica
	random     *rand.Rand
	options    Options
	writes     map[[16]byte]*modelReceipt
	generation uint32
	position   uint64
	// The counts are of the thresholds that were crossed.
	overflowRetryCount, expiredRetryCount, journalRewriteCount int
}

type modelReceipt struct {
	write      *change.Write
	version    change.Version
	generation uint32
}

func (m *receiptModel) isExpired(receipt *modelReceipt) bool {
	return receipt.generation+1 < m.generation
}

// drawWrite returns a session's next write or the retry of its last, and the version that this must return.
func (m *receiptModel) drawWrite() (*change.Write, change.Version) {
	number := m.random.IntN([]int{8, 8, 100, max(2000, 4*m.sessions.capacity)}[m.random.IntN(4)])
	session := [16]byte{0: byte(number), 15: byte(number >> 8)}
	receipt := m.writes[session]
	switch {
	case receipt == nil || m.random.IntN(3) > 0:
		write := newPut(int64(number), "row")
		write.Request = change.RequestID{Session: session, Sequence: m.position + 1}
		receipt = &modelReceipt{write: write}
		m.writes[session] = receipt
	case m.isExpired(receipt):
		m.expiredRetryCount++
	default:
		if _, isInMemory := m.sessions.entries[sessionKey{session: session}]; !isInMemory {
			m.overflowRetryCount++
		}
		return receipt.write, receipt.version
	}
	m.position++
	receipt.version, receipt.generation = change.Version{Epoch: change.InitialEpoch, Position: m.position}, m.generation
	return receipt.write, receipt.version
}

// applyWrites applies writes, retries and rarely a rotation in one call.
func (m *receiptModel) applyWrites(rotationInterval int) {
	var entries []testEntry
	var expected []change.Version
	for range 1 + m.random.IntN(100) {
		if m.random.IntN(rotationInterval) == 0 {
			entries = append(entries, newEntry(commandRotateReceipts, new(number(m.generation))))
			expected, m.generation = append(expected, change.Version{}), m.generation+1
		}
		write, version := m.drawWrite()
		entries, expected = append(entries, newWriteEntry(0, write)), append(expected, version)
	}
	journaledCount := m.view.Load().receipts.journaledCount
	for i, command := range m.applyEntries(entries...) {
		if requireNoError(m.t, command.Err); expected[i].IsZero() {
			continue
		}
		var result change.WriteResult
		if requireNoError(m.t, wire.Unmarshal(command.Result, &result)); result.Version != expected[i] {
			m.t.Fatalf("a write in generation %d returned version %s, expected %s", m.generation, result.Version, expected[i])
		}
	}
	if m.view.Load().receipts.journaledCount < journaledCount {
		m.journalRewriteCount++
		m.restart()
		m.assertScannedReceipts()
	}
}

func (m *receiptModel) restart() {
	m.stop()
	m.testReplica = openReplica(m.t, m.options, change.TotalLog)
}

func (m *receiptModel) assertScannedReceipts() {
	scanned := map[[16]byte]change.Receipt{}
	requireNoError(m.t, m.scanReceipts([]int{0}, func(page *change.ReceiptPage) error {
		for _, receipt := range page.Receipts {
			if receipt.Supersedes(new(scanned[receipt.Request.Session])) {
				scanned[receipt.Request.Session] = receipt
			}
		}
		return nil
	}))
	for session, receipt := range m.writes {
		expected := receipt.version
		if m.isExpired(receipt) {
			expected = change.Version{}
		}
		if actual := scanned[session].Result.Version; actual != expected {
			m.t.Fatalf("session %x has a scanned receipt of version %s, expected %s", session, actual, expected)
		}
	}
}

func (m *receiptModel) runStep(rotationInterval int) {
	switch choice := m.random.IntN(100); {
	case choice < 3:
		m.restart()
	case choice < 5:
		encoded := captureSnapshot(m.t.(*testing.T), m.testReplica)
		requireNoError(m.t, m.Restore(bytes.NewReader(encoded), m.AppliedIndex()))
	case choice < 8:
		m.assertScannedReceipts()
	case choice < 12:
		m.flush()
	default:
		m.applyWrites(rotationInterval)
	}
}

func TestRetriesReturnTheReceiptsOfTheModel(t *testing.T) {
	t.Parallel()
	const minStepCount, maxStepCount = 200, 20_000
	runSeeds(t, func(t *testing.T, seed uint64) {
		options := newTestOptions(t)
		// The map of receipts has room for 32, 64 or 2,048 sessions. The last need two journal slots.
		options.FS, options.MemoryBytes = vfs.NewMem(), []int64{32, 64, 32, 2048}[seed%4]<<12
		m := &receiptModel{
			testReplica: openReplica(t, options, change.TotalLog), options: options,
			random: rand.New(rand.NewPCG(seed, 0)), writes: map[[16]byte]*modelReceipt{},
		}
		defer func() { m.stop() }()
		hasCrossedAll := func() bool { return min(m.overflowRetryCount, m.expiredRetryCount, m.journalRewriteCount) > 0 }
		for step := 0; step < minStepCount || !hasCrossedAll(); step++ {
			if step == maxStepCount {
				t.Fatalf("%d retries read the overflow, %d had expired, and the journal was rewritten %d times; expected all",
					m.overflowRetryCount, m.expiredRetryCount, m.journalRewriteCount)
			}
			// A long generation saturates the overflow's filter.
			m.runStep([]int{300, 6000}[seed/2%2])
		}
		m.assertScannedReceipts()
	})
}
