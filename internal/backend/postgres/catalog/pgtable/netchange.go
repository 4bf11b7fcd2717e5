package pgtable

import (
	"bytes"
	"os"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

const (
	// The order of NetChanges.Drain depends on these two, and determines the positions of log records.
	// They must not change while a slot can replay a transaction.
	spillThresholdBytes = 8 << 20
	bucketCount         = 1024

	extentBytes = 16 << 10
)

// HasDeferrableKey reports whether the table's changes need NetChanges.
func (t *Table) HasDeferrableKey() bool {
	return strings.HasSuffix(strings.TrimSuffix(t.PrimaryKeyConstraint, " INITIALLY DEFERRED"), " DEFERRABLE")
}

// NetChanges reduces the changes of one transaction to one per key. The zero value is empty.
//
// Under a deferrable primary key, several rows can have one key until the commit. In "SET id = id + 1", the put of
// key 2 precedes the delete of the row that had key 2, and that delete must not remove it. A row that takes a key and
// leaves it again must leave the key's own row alone, whose value the log does not have. So no change can be passed
// on before the commit. A large transaction goes to a temporary file, in buckets that are reduced one at a time.
type NetChanges struct {
	buffered  []Change
	byteCount int
	// The remaining fields are set once byteCount has exceeded spillThresholdBytes.
	file      *os.File
	fileBytes int64
	buckets   []bucket
}

// bucket is the encoded changes of the keys with one hash: those in extents of the file, and then those in tail.
type bucket struct {
	extents []extent
	tail    wire.Writer
}

type extent struct {
	offset int64
	length int
}

// Add retains added. A delete must have the value of the deleted row, and an update is a delete and a put.
func (n *NetChanges) Add(added Change) (err error) {
	n.buffered = append(n.buffered, added)
	n.byteCount += len(added.Key) + len(added.Value)
	if n.byteCount <= spillThresholdBytes {
		return nil
	}
	if n.file == nil {
		if n.file, err = os.CreateTemp("", "tablesplit-transaction-"); err != nil {
			return err
		}
		n.buckets = make([]bucket, bucketCount)
		if err := os.Remove(n.file.Name()); err != nil {
			return err
		}
	}
	for _, spilled := range n.buffered {
		if err := n.spillChange(spilled); err != nil {
			return err
		}
	}
	n.buffered = nil
	return nil
}

func (n *NetChanges) spillChange(spilled Change) error {
	target := &n.buckets[xxh3.Hash(spilled.Key)%bucketCount]
	target.tail.Bytes(spilled.Key)
	target.tail.Bytes(spilled.Value)
	target.tail.Bool(spilled.IsDelete)
	if len(target.tail.Buffer) < extentBytes {
		return nil
	}
	length, err := n.file.Write(target.tail.Buffer)
	target.extents = append(target.extents, extent{n.fileBytes, length})
	target.tail.Buffer = nil
	n.fileBytes += int64(length)
	return err
}

// Drain passes the net changes to receive, in one or more calls, and empties n.
func (n *NetChanges) Drain(receive func([]Change) error) error {
	defer n.Reset()
	for i := range n.buckets {
		changes, err := n.readBucket(&n.buckets[i])
		if err == nil {
			err = receive(ReduceChanges(changes))
		}
		if err != nil {
			return err
		}
	}
	if len(n.buffered) == 0 {
		return nil
	}
	return receive(ReduceChanges(n.buffered))
}

func (n *NetChanges) readBucket(source *bucket) (changes []Change, err error) {
	var data []byte
	for _, stored := range source.extents {
		data = append(data, make([]byte, stored.length)...)
		if _, err := n.file.ReadAt(data[len(data)-stored.length:], stored.offset); err != nil {
			return nil, err
		}
	}
	in := wire.NewReader(append(data, source.tail.Buffer...))
	for in.Len() > 0 && in.Err() == nil {
		changes = append(changes, Change{Key: in.Bytes(), Value: in.Bytes(), IsDelete: in.Bool()})
	}
	return changes, in.Err()
}

// Reset discards the changes, and frees the temporary file.
func (n *NetChanges) Reset() {
	if n.file != nil {
		_ = n.file.Close() // Its contents are no longer needed.
	}
	*n = NetChanges{}
}

// ReduceChanges cancels each delete against an earlier put of the same row. The key was unique before and after the
// transaction, so at most one put and one delete remain of it, and the put stands.
func ReduceChanges(changes []Change) (reduced []Change) {
	remaining := make(map[string][]Change, len(changes))
	for _, next := range changes {
		earlier := remaining[string(next.Key)]
		index := slices.IndexFunc(earlier, func(put Change) bool {
			return next.IsDelete && !put.IsDelete && bytes.Equal(put.Value, next.Value)
		})
		if index < 0 {
			remaining[string(next.Key)] = append(earlier, next)
		} else {
			remaining[string(next.Key)] = slices.Delete(earlier, index, index+1)
		}
	}
	for _, first := range changes {
		net := remaining[string(first.Key)]
		delete(remaining, string(first.Key))
		if index := slices.IndexFunc(net, func(put Change) bool { return !put.IsDelete }); index >= 0 {
			reduced = append(reduced, net[index])
		} else if len(net) > 0 {
			reduced = append(reduced, Change{Key: first.Key, IsDelete: true})
		}
	}
	return reduced
}
