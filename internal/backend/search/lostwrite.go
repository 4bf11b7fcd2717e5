package search

import (
	"cmp"
	"context"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

// ScanLostWrites implements change.LostWriteSink. If a replica fails, the next one repeats its rows.
func (r *remote) ScanLostWrites(ctx context.Context, scan *change.LostWriteScan, receive func([]change.Row) error) error {
	_, err := r.router.Retry(ctx, r.group, func(address string) error {
		_, err := r.router.Pool().Stream(ctx, address, r.group, methodScanLost, wire.Marshal(scan), change.DecodeRowPages(receive))
		return err
	})
	return err
}

func (c *call) serveLostWrites(ctx context.Context) ([]byte, error) {
	var scan change.LostWriteScan
	if err := c.startRead(ctx, &scan); err != nil {
		return nil, err
	}
	work := admission.NewWork(ctx, admission.Bulk)
	page := pageWriter{send: work.WrapSender(c.send)}
	err := c.readView(func(whole *view) error {
		return work.Run(func() (err error) {
			whole.visitRows(change.KeyRange{}, func(current *cursor) bool {
				if row := current.readHeader(); scan.Matches(row.Shard, row.Version) {
					if current.reader != nil && !row.Deleted {
						row.Value = current.reader.ReadValue(current.row)
					}
					err = page.add(&row)
				}
				err = cmp.Or(err, work.AddRow())
				return err == nil
			})
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return nil, page.flush()
}

// ReadStoredRows implements change.RowReplica.
func (r *remoteReplica) ReadStoredRows(ctx context.Context, keys [][]byte) (rows []change.Row, err error) {
	request := wire.Marshal(&change.Comparison{Keys: keys})
	_, err = r.pool.Stream(ctx, r.replica.Address, r.group, methodReadStored, request, change.CollectRowPages(&rows))
	return rows, err
}

func (c *call) serveStoredRows(ctx context.Context) ([]byte, error) {
	var request change.Comparison
	if err := c.startRead(ctx, &request); err != nil {
		return nil, err
	}
	var rows []change.Row
	if err := c.runLocked(func() error {
		for _, key := range request.Keys {
			if row, _, isFound := c.index.copyRow(key); isFound && !row.Deleted {
				rows = append(rows, row)
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}
	page := pageWriter{send: c.send}
	for i := range rows {
		if err := page.add(&rows[i]); err != nil {
			return nil, err
		}
	}
	return nil, page.flush()
}
