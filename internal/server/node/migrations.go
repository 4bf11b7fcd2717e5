package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

// migrationsFile is migrations.json, the node's copy of the controller's schema migrations.
// With it, a node that restarts while the controller is down still accepts the added columns.
type migrationsFile struct {
	Checksum   uint64          `json:"checksum"`
	Migrations json.RawMessage `json:"migrations"`
}

// followMigrations keeps the latest revision of the node's schema equal to the controller's.
func (n *node) followMigrations() error {
	path := filepath.Join(n.directory, "migrations.json")
	var stored migrationsFile
	switch data, err := os.ReadFile(path); {
	case errors.Is(err, os.ErrNotExist):
	case err != nil || json.Unmarshal(data, &stored) != nil || xxh3.Hash(stored.Migrations) != stored.Checksum:
		n.logger.Warn("the node's schema migrations are unreadable; it takes them from the controller", "path", path)
	default:
		if err := n.schema.AdoptMigrations(stored.Migrations); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	storedRevision := n.schema.GetLatest().GetRevision()
	n.startLoop(func(ctx context.Context) {
		for {
			state, changed := n.controller.GetState()
			if err := n.schema.AdoptMigrations(state.Migrations); err != nil {
				n.fail(err)
				return
			}
			if latest := n.schema.GetLatest(); latest.GetRevision() > storedRevision {
				if err := storeMigrations(path, latest.EncodeMigrations()); err != nil {
					n.logger.Warn("cannot store the schema migrations", "path", path, "error", err)
				} else {
					storedRevision = latest.GetRevision()
				}
			}
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
	})
	return nil
}

// newSchemaRefresher returns gateway.Options.RefreshSchema. Invalid requests call it too, so few calls run at once.
func (n *node) newSchemaRefresher() func(context.Context) error {
	const maxCallCount, timeout = 4, 2 * time.Second
	calls := semaphore.NewWeighted(maxCallCount)
	return func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if err := calls.Acquire(ctx, 1); err != nil {
			return fmt.Errorf("wait for the controller: %w", err)
		}
		defer calls.Release(1)
		description, err := n.controller.Describe(ctx, 0)
		if err != nil {
			return fmt.Errorf("read the controller's schema: %w", err)
		}
		return n.schema.AdoptMigrations(description.State.Migrations)
	}
}

func storeMigrations(path string, migrations []byte) error {
	data, err := json.Marshal(migrationsFile{Checksum: xxh3.Hash(migrations), Migrations: migrations})
	if err != nil {
		return err
	}
	return fsutil.ReplaceFile(path, data, 0o600)
}
