package setup

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// The application locks the tables of a group in any order, so under load no transaction would get the exclusive locks
// of two. The source's installation therefore sets the replica identity only of the main table, and of a table that
// would refuse updates once it is published. Each other table follows in a transaction of its own, before the log starts.
const widenRequiredIdentities = `SELECT {meta}.widen_table_identity(root) FROM {meta}.list_tables()
	WHERE table_number = 0 OR EXISTS (SELECT FROM {meta}.list_partition_tree(root) JOIN pg_class ON oid = relation
		WHERE relkind = 'r' AND relreplident IN ('n', 'i'))`

func widenMemberIdentities(ctx context.Context, s *meta.Store) error {
	const widen = "SELECT {meta}.widen_table_identity(root) FROM {meta}.list_tables() WHERE table_number = $1"
	if !s.Group.HasMembers() || s.Options.Log != change.TotalLog {
		return nil
	}
	var numbers []int
	err := s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) (err error) {
		numbers, err = pgtable.QueryValues[int](ctx, connection, s.Expand(`SELECT table_number
			FROM {meta}.list_tables(), {meta}.list_identified_tables() identified WHERE table_number > 0 AND root <> ALL(identified)`))
		return err
	})
	if err != nil {
		return err
	}
	for _, number := range numbers {
		err := conn.RetryWhileLocked(ctx, func() error {
			return s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
				if err := meta.BeginUnderInstallLock(ctx, connection); err != nil {
					return err
				}
				if err := meta.CheckStoredState(ctx, s, connection, (*change.State).CheckRetain); err != nil {
					return err
				}
				if _, err := connection.Exec(ctx, s.Expand(widen), number); err != nil {
					return err
				}
				_, err := connection.Exec(ctx, "COMMIT")
				return err
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// requireInstalledGroup returns Halted if the store was installed for another group, because stored keys have the
// numbers of the tables.
func requireInstalledGroup(ctx context.Context, s *meta.Store, connection *pgx.Conn) error {
	var hasList bool
	err := connection.QueryRow(ctx, s.Expand(
		"SELECT EXISTS (SELECT FROM pg_proc WHERE proname = 'list_tables' AND pronamespace = '{meta}'::regnamespace)",
	)).Scan(&hasList)
	installed := s.Group.Tables[:1] // An earlier release has no groups.
	if hasList {
		installed, err = pgtable.QueryStructs[schema.Member](ctx, connection,
			s.Expand("SELECT table_name, coalesce(shard_key, '') FROM {meta}.list_tables() ORDER BY table_number"))
	}
	if err != nil || slices.Equal(installed[1:], s.Group.Tables[1:]) {
		return err
	}
	return failure.New(failure.Halted, "%s is installed for %s, and cluster.yaml has %s. The group cannot change during a "+
		"split: configure it as it was, and run `tablesplit abort` first", s.Name, describeGroup(installed), describeGroup(s.Group.Tables))
}

// describeGroup returns the flags of `cluster init` for tables, of which the first is the main table.
func describeGroup(tables []schema.Member) string {
	flags := []string{"--table " + quoteArgument(tables[0].Name), "--shard-key " + quoteArgument(tables[0].ShardKey)}
	for _, table := range tables[1:] {
		switch table.ShardKey {
		case "":
			flags = append(flags, "--reference "+quoteArgument(table.Name))
		case tables[0].ShardKey:
			flags = append(flags, "--colocate "+quoteArgument(table.Name))
		default:
			flags = append(flags, "--colocate "+quoteArgument(table.Name+":"+table.ShardKey))
		}
	}
	return strings.Join(flags, " ")
}

// quoteArgument returns text as one word of a POSIX shell.
func quoteArgument(text string) string {
	if !strings.ContainsAny(text, " \t\n!\"#$&'()*;<>?[\\]^`{|}~") {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
