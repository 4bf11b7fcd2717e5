package admin

import (
	"context"
	"crypto/rand"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// The RPC methods of the two commands.
const (
	MethodMigrate = "admin.migrate"
	MethodFinish  = "admin.finish"
)

// MigrateRequest has one of the two forms of a schema change.
type MigrateRequest struct {
	// Schema is the definition that the table is to have.
	Schema *schema.Definition `json:"schema,omitempty"`
	// SQL is the statements to run on the PostgreSQL source. With none, the copies follow the source as it is.
	SQL string `json:"sql,omitempty"`
	// ID is the same in each attempt of a call. Client.Migrate sets it.
	ID string `json:"id,omitempty"`
}

// MigrateResult is the outcome of a migration that every copy has.
type MigrateResult struct {
	// Revision counts the table's migrations.
	Revision int `json:"revision"`
	// Migrations has the changes of columns and search modes that the request made.
	Migrations []schema.Migration `json:"migrations"`
}

// Migrate changes the schema of every copy.
func (c *Client) Migrate(ctx context.Context, request MigrateRequest) (MigrateResult, error) {
	request.ID = rand.Text()
	return call[MigrateResult](ctx, c, MethodMigrate, request, nil)
}

// Finish gives up the rollback of a split in which every shard is cut over.
func (c *Client) Finish(ctx context.Context) error { return c.sendCommand(ctx, MethodFinish, Empty{}) }
