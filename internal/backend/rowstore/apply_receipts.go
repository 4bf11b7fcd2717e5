package rowstore

import "github.com/tablesplit/tablesplit/internal/protocol/change"

func (a *applier) putReceipt(receipt *change.Receipt) {
	a.deleteVoidedReceipts()
	a.sessions.putReceipt(receipt)
}

func (a *applier) deleteVoidedReceipts() {
	if shards := a.state.TakeVoidedReceipts(); len(shards) > 0 && a.sessions.deleteShards(shards) {
		a.needsDrain = true
	}
}

func (a *applier) applyReceipts(page *change.ReceiptPage) ([]byte, error) {
	if err := a.state.ApplyReceipts(page); err != nil {
		return nil, err
	}
	for i := range page.Receipts {
		receipt := &page.Receipts[i]
		if stored, found := a.sessions.findReceipt(receipt.Shard, receipt.Request.Session); !found || receipt.Supersedes(&stored) {
			a.putReceipt(receipt)
		}
	}
	return nil, nil
}
