package cli

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func (a *application) newMigrateCommand() *cobra.Command {
	return &cobra.Command{
		Use: "migrate [FILE]", Short: "Change the schema of every copy: a .sql file on PostgreSQL, or a schema file",
		Args: cobra.MaximumNArgs(1),
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, args []string) error {
			request, err := readMigration(args)
			if err != nil {
				return err
			}
			result, err := client.Migrate(ctx, request)
			if err != nil {
				return err
			}
			return a.printResult(result, describeMigration(&result))
		}),
	}
}

func readMigration(args []string) (admin.MigrateRequest, error) {
	if len(args) == 0 {
		return admin.MigrateRequest{}, nil
	}
	path := args[0]
	if !strings.EqualFold(filepath.Ext(path), ".sql") {
		definition, err := config.LoadSchema(path)
		return admin.MigrateRequest{Schema: &definition}, err
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return admin.MigrateRequest{}, err
	}
	if data, _, err = transform.Bytes(unicode.BOMOverride(encoding.UTF8Validator), data); err != nil {
		return admin.MigrateRequest{}, fmt.Errorf("%s: %w", path, err)
	}
	return admin.MigrateRequest{SQL: string(data)}, nil
}

func describeMigration(result *admin.MigrateResult) string {
	var lines []string
	for _, migration := range result.Migrations {
		for _, column := range migration.Added {
			lines = append(lines, fmt.Sprintf("Added column %s.", column.Name))
		}
		for _, name := range migration.Dropped {
			lines = append(lines, fmt.Sprintf("Dropped column %s.", name))
		}
		for _, name := range slices.Sorted(maps.Keys(migration.Search)) {
			if !slices.Contains(migration.Dropped, name) {
				lines = append(lines, fmt.Sprintf("Column %s has the search modes %v.", name, migration.Search[name]))
			}
		}
	}
	lines = append(lines, fmt.Sprintf("Every copy has revision %d of the schema.", result.Revision))
	if len(result.Migrations) > 0 {
		lines = append(lines, "Run `tablesplit wait --until ready` before the next cutover.")
	}
	return strings.Join(lines, "\n")
}
