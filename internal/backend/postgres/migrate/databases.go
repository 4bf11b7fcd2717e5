package migrate

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// forEachByDatabase is meta.ForEachStore that takes the stores of a database one after another. With connectInDatabase it
// needs one connection for each database. A proxy runs the checks too, and a server may have no more to spare.
func forEachByDatabase(stores []*meta.Store, action func(index int, store *meta.Store) error) error {
	return meta.ForEachStore(listFirstInDatabases(stores), func(_ int, first *meta.Store) error {
		for index, store := range stores {
			if store.FirstInDatabase != first.FirstInDatabase {
				continue
			}
			if err := action(index, store); err != nil {
				return err
			}
		}
		return nil
	})
}

// listFirstInDatabases returns the first of stores in each database.
func listFirstInDatabases(stores []*meta.Store) (firsts []*meta.Store) {
	for _, store := range stores {
		if !slices.ContainsFunc(firsts, func(first *meta.Store) bool { return first.FirstInDatabase == store.FirstInDatabase }) {
			firsts = append(firsts, store)
		}
	}
	return firsts
}

// connectInDatabase lends a session that has another store's search_path, so use has to qualify every name.
func connectInDatabase(ctx context.Context, store *meta.Store, use func(*pgx.Conn) error) error {
	return store.Pools.Connect(ctx, store.FirstInDatabase.Pools.Sink, use)
}
