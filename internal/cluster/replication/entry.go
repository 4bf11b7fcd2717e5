package replication

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/minio/minlz"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// The data of a normal entry is empty, or a kind byte, an attachment reference
// for entryWithAttachment, and then length-prefixed commands.
// For entryWithCompressedCommands, those are one MinLZ block.
const (
	entryWithCommands           = 1
	entryWithAttachment         = 2
	entryWithCompressedCommands = 3
)

const (
	minCompressedEntryBytes = 256
	maxCompressedEntryBytes = 2 * fullEntryBytes
	// maxMeanCommandBytes is the size from which proposers compress their commands themselves.
	maxMeanCommandBytes = 2 << 10
	// maxCompressionRatio bounds the memory of an Apply call, which Raft limits by the compressed size.
	maxCompressionRatio = 8
)

// compressEntry returns data, which has commandCount commands, or if that is worth it, its compressed form in buffer.
func compressEntry(buffer *wire.Writer, data []byte, commandCount int) []byte {
	maxBytes := min(maxCompressedEntryBytes, commandCount*maxMeanCommandBytes)
	if len(data) < minCompressedEntryBytes || len(data) > maxBytes || data[0] != entryWithCommands {
		return data
	}
	buffer.Buffer = slices.Grow(append(buffer.Buffer[:0], entryWithCompressedCommands), minlz.MaxEncodedLen(len(data)))
	compressed, err := minlz.AppendEncoded(buffer.Buffer, data[1:], minlz.LevelFastest)
	if err != nil || len(compressed) > len(data)-len(data)/8 || len(data) > maxCompressionRatio*len(compressed) {
		return data
	}
	return compressed
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// attachment identifies the contents of an attachment file.
type attachment struct {
	origin   uint64 // random per process
	sequence uint64
	size     uint64
	checksum uint32
}

func (a *attachment) Encode(w *wire.Writer) {
	w.Uint64(a.origin)
	w.Uvarint(a.sequence)
	w.Uvarint(a.size)
	w.Uvarint(uint64(a.checksum))
}

func (a *attachment) Decode(r *wire.Reader) {
	*a = attachment{origin: r.Uint64(), sequence: r.Uvarint(), size: r.Bounded(MaxAttachmentBytes), checksum: readUint32(r)}
}

func (a *attachment) formatName() string { return fmt.Sprintf("%016x-%d", a.origin, a.sequence) }

func readUint32(r *wire.Reader) uint32 { return uint32(r.Bounded(1<<32 - 1)) }

// findAttachment returns the attachment that entry refers to.
func findAttachment(entry *pb.Entry) (reference attachment, found bool) {
	if entry.GetType() != pb.EntryNormal || len(entry.Data) == 0 || entry.Data[0] != entryWithAttachment {
		return reference, false
	}
	reference.Decode(wire.NewReader(entry.Data[1:]))
	return reference, true
}

// appendCommands appends the commands in the data of a normal entry.
func appendCommands(commands []Command, data []byte) ([]Command, error) {
	if len(data) == 0 {
		return commands, nil
	}
	r := wire.NewReader(data)
	switch r.Byte() {
	case entryWithCommands:
	case entryWithAttachment:
		new(attachment).Decode(r)
	case entryWithCompressedCommands:
		expanded, err := minlz.Decode(nil, r.Rest())
		if err != nil {
			return commands, wire.NewMalformedError("decompress the entry: %v", err)
		}
		r = wire.NewReader(expanded)
	default:
		r.Fail()
	}
	for r.Len() > 0 && r.Err() == nil {
		commands = append(commands, Command{Data: r.Bytes()})
	}
	return commands, r.Err()
}

// newEntry allocates an entry together with the values of its pointer fields.
func newEntry(index, term uint64, entryType pb.EntryType, data []byte) *pb.Entry {
	block := &struct {
		entry       pb.Entry
		index, term uint64
		entryType   pb.EntryType
	}{index: index, term: term, entryType: entryType}
	entry := &block.entry
	entry.Index, entry.Term, entry.Type, entry.Data = &block.index, &block.term, &block.entryType, data
	return entry
}

// encodeEntries appends consecutive entries. If onData is not nil, it gets the
// offset in w.Buffer of each entry's data.
func encodeEntries(w *wire.Writer, entries []*pb.Entry, onData func(entry *pb.Entry, offset int)) {
	w.Int(len(entries))
	if len(entries) > 0 {
		w.Uvarint(entries[0].GetIndex())
	}
	for _, entry := range entries {
		w.Uvarint(entry.GetTerm())
		w.Byte(byte(entry.GetType()))
		w.Bytes(entry.Data)
		if onData != nil {
			onData(entry, len(w.Buffer)-len(entry.Data))
		}
	}
}

// decodeEntries reads what encodeEntries wrote. If onData is not nil, it gets
// the distance from the start of each entry's data to the end of the input.
func decodeEntries(r *wire.Reader, onData func(distance int)) []*pb.Entry {
	count := r.Count(3)
	if count == 0 {
		return nil
	}
	entries := make([]*pb.Entry, count)
	firstIndex := r.Uvarint()
	for i := range entries {
		entries[i] = newEntry(firstIndex+uint64(i), r.Uvarint(), pb.EntryType(r.Bounded(uint64(pb.EntryConfChange))), r.Bytes())
		if onData != nil {
			onData(r.Len() + len(entries[i].Data))
		}
	}
	return entries
}
