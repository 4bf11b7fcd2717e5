package rowstore

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// summaryFormat is the first byte of an encoded changeSummary.
const summaryFormat = 1

// changeSummary names the rows that some commands may have changed.
type changeSummary struct {
	ranges change.RangeSet
	// keys is sorted and distinct when it is encoded. Each key is stored as its difference from the previous one.
	keys [][]byte
}

func (s *changeSummary) Encode(out *wire.Writer) {
	out.Byte(summaryFormat)
	wire.EncodeList(out, []change.KeyRange(s.ranges))
	out.Int(len(s.keys))
	var previous []byte
	for _, key := range s.keys {
		sharedBytes := 0
		for sharedBytes < min(len(key), len(previous)) && key[sharedBytes] == previous[sharedBytes] {
			sharedBytes++
		}
		out.Int(sharedBytes)
		out.Bytes(key[sharedBytes:])
		previous = key
	}
}

func (s *changeSummary) Decode(in *wire.Reader) {
	if in.Byte() != summaryFormat {
		in.Fail()
	}
	s.ranges = wire.DecodeList[change.KeyRange](in, nil)
	s.keys = make([][]byte, in.Count(2))
	var previous []byte
	for i := range s.keys {
		s.keys[i] = slices.Concat(previous[:in.Bounded(uint64(len(previous)))], in.Bytes())
		previous = s.keys[i]
	}
}

// SummarizeCommands implements replication.Summarizer.
func (t *table) SummarizeCommands(commands iter.Seq[replication.Command]) []byte {
	var builder summaryBuilder
	for command := range commands {
		if len(command.Data) == 0 || builder.addCommand(commandKind(command.Data[0]), command.Data[1:]) != nil {
			builder.ranges = change.RangeSet{{}}
		}
	}
	slices.SortFunc(builder.keys, bytes.Compare)
	builder.keys = slices.CompactFunc(builder.keys, bytes.Equal)
	return wire.Marshal(&builder.changeSummary)
}

type summaryBuilder struct {
	changeSummary
	decompressed wire.Writer
	batch        change.Batch
}

func (b *summaryBuilder) addKey(key []byte) { b.keys = append(b.keys, bytes.Clone(key)) }

// addCommand returns an error for a command whose effect on the rows it does not know.
func (b *summaryBuilder) addCommand(kind commandKind, body []byte) (err error) {
	if kind == commandCompressedBatch || kind == commandCompressedWriteBatch {
		if err := decompressBatch(&b.decompressed, body); err != nil {
			return err
		}
		body = b.decompressed.Buffer
	}
	var rows []change.Row
	switch kind {
	case commandWrite:
		var write change.Write
		_, err = decodeWriteCommand(body, &rowHint{}, &write)
		b.addKey(write.Key)
	case commandWriteBatch, commandCompressedWriteBatch:
		var batch change.WriteBatch
		err = wire.Unmarshal(body, &batch)
		rows = batch.Rows
	case commandPatch:
		var patch change.Patch
		err = wire.Unmarshal(body, &patch)
		rows = patch.Rows
	case commandBatch, commandCompressedBatch:
		err = wire.Unmarshal(body, &b.batch)
		for i := range b.batch.Records {
			if record := &b.batch.Records[i]; record.IsRow() {
				b.addKey(record.Key)
			}
		}
	case commandChunk:
		var chunk chunkCommand
		if err = wire.Unmarshal(bytes.Clone(body), &chunk); chunk.rowCount > 0 {
			b.ranges = b.ranges.Add(chunk.Range)
		}
	case commandReset:
		// One that discards rows starts a generation, which a rebuild compares by itself.
	case commandJoin, commandReceipts, commandHandoff, commandRelease, commandHold, commandRaiseFloors,
		commandRotateReceipts, commandRestart, commandAmend, commandUpgradeFormat:
	default:
		err = wire.NewMalformedError("command kind %d is unknown", kind)
	}
	for i := range rows {
		b.addKey(rows[i].Key)
	}
	return err
}
