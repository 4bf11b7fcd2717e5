package workload

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// runThroughProxy is runStatement for an application that knows nothing of the split.
func (d *sqlDriver) runThroughProxy(ctx context.Context, statement sqlStatement) (isUnknown bool, err error) {
	connection, err := d.proxy.acquireConnection(ctx)
	if err != nil {
		return false, err
	}
	defer connection.Release()
	mayHaveCommitted := d.spec.SQLClients.Batches
	run := func(tx pgx.Tx) error {
		rows, err := connection.Query(ctx, d.proxy.statements[statement.kind], statement.arguments...)
		if err != nil {
			return err
		}
		err = statement.receive(d.proxy, rows)
		if err == nil && statement.continueTransaction != nil {
			err = statement.continueTransaction(tx)
		}
		mayHaveCommitted = mayHaveCommitted || err == nil
		return err
	}
	if d.spec.SQLClients.Batches {
		err = run(nil)
	} else {
		err = pgx.BeginFunc(ctx, connection, run)
	}
	return err != nil && mayHaveCommitted && !isRefusal(err), err
}
