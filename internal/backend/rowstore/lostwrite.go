package rowstore

import (
	"context"
	"math"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

// ScanLostWrites implements change.LostWriteSink.
func (r *remote) ScanLostWrites(ctx context.Context, scan *change.LostWriteScan, receive func([]change.Row) error) error {
	return r.streamFromFollower(ctx, methodScanLost, scan, new(shardList), change.DecodeRowPages(receive))
}

func serveLostWrites(ctx context.Context, t *table, scan *change.LostWriteScan, send sender) (wire.Message, error) {
	layers, err := t.openLayerSnapshot()
	if err != nil {
		return nil, err
	}
	defer closeQuietly(layers)
	work := admission.NewWork(ctx, admission.Bulk)
	pages := rowPageWriter{out: &wire.Writer{}, pageBytes: rowPageBytes, send: work.WrapSender(send)}
	addRow := func(row *change.Row) (bool, error) {
		if !scan.Matches(row.Shard, row.Version) {
			return true, nil
		}
		return true, pages.add(row)
	}
	if err := work.Run(func() error { return layers.visitStoredRows(work, change.KeyRange{}, math.MaxInt, true, addRow) }); err != nil {
		return nil, err
	}
	return new(shardList), pages.flush()
}

// ReadStoredRows implements change.RowReplica.
func (r *remoteReplica) ReadStoredRows(ctx context.Context, keys [][]byte) (rows []change.Row, err error) {
	request := wire.Marshal((*keyList)(&keys))
	pool := r.remote.router.Pool()
	_, err = pool.Stream(ctx, r.replica.Address, r.remote.group, methodReadStored, request, change.CollectRowPages(&rows))
	return rows, err
}

func serveStoredRows(_ context.Context, t *table, keys *keyList, send sender) (wire.Message, error) {
	layers, err := t.openLayerSnapshot()
	if err != nil {
		return nil, err
	}
	defer closeQuietly(layers)
	pages := rowPageWriter{out: &wire.Writer{}, pageBytes: rowPageBytes, send: send}
	if err := layers.visitKeys(*keys, func(row *change.Row) error {
		if row.Deleted {
			return nil
		}
		return pages.add(row)
	}); err != nil {
		return nil, err
	}
	return new(shardList), pages.flush()
}
