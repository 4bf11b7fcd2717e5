package change

import "github.com/tablesplit/tablesplit/internal/protocol/wire"

// The encodings in the codec files are stored on disk. Changing one needs a new format version in each store.

// MaxShardCount is the highest supported number of shards.
const MaxShardCount = 1024

func decodeShard(in *wire.Reader) int { return int(in.Bounded(MaxShardCount - 1)) }

func encodeLogID(out *wire.Writer, id LogID) { out.Int(int(id - NoLog)) }

func decodeLogID(in *wire.Reader) LogID { return LogID(in.Bounded(MaxShardCount+1)) + NoLog }

// EncodeShards appends a list of shard numbers.
func EncodeShards(out *wire.Writer, shards []int) {
	out.Int(len(shards))
	for _, shard := range shards {
		out.Int(shard)
	}
}

// DecodeShards reads what EncodeShards wrote.
func DecodeShards(in *wire.Reader) []int {
	var shards []int
	for range in.Bounded(MaxShardCount) {
		shards = append(shards, decodeShard(in))
	}
	return shards
}

// EncodeKeys appends a list of keys.
func EncodeKeys(out *wire.Writer, keys [][]byte) {
	out.Int(len(keys))
	for _, key := range keys {
		out.Bytes(key)
	}
}

// DecodeKeys reads what EncodeKeys wrote.
func DecodeKeys(in *wire.Reader) [][]byte {
	var keys [][]byte
	for range in.Count(1) {
		keys = append(keys, in.Bytes())
	}
	return keys
}

// Encode implements wire.Message.
func (id *RequestID) Encode(out *wire.Writer) {
	out.Uvarint(id.Sequence)
	if !id.IsZero() {
		out.Raw(id.Session[:])
	}
}

// Decode implements wire.Message.
func (id *RequestID) Decode(in *wire.Reader) {
	*id = RequestID{Sequence: in.Uvarint()}
	if !id.IsZero() {
		copy(id.Session[:], in.Raw(len(id.Session)))
	}
}
