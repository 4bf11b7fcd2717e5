package workload

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/client"
)

// RequireClosedSinks returns an error unless every shard and the index refuse reads as not ready.
// After an abort nothing feeds them, so any answer would be stale.
func (g *Generator) RequireClosedSinks(ctx context.Context) error {
	codec := g.getCodec()
	defer g.codecs.Put(codec)
	keyByShard := map[int][]byte{}
	for account := int64(0); len(keyByShard) < g.spec.Shards; account++ {
		key := append([]byte(nil), codec.encodeIDs(0, account)...)
		keyByShard[codec.schema.ComputeShard(key, g.spec.Shards)] = key
	}
	var reads errgroup.Group
	for shard, key := range keyByShard {
		for _, sink := range []client.Copy{client.Shards, client.Search} {
			reads.Go(func() error {
				if _, err := g.checker.GetEncoded(ctx, key, client.From(sink)); !errors.Is(err, client.ErrNotReady) {
					return errors.Join(fmt.Errorf("a read of shard %d from %v is not refused as not ready", shard, sink), err)
				}
				return nil
			})
		}
	}
	return reads.Wait()
}
