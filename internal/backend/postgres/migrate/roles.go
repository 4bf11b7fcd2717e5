package migrate

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Roles belong to a server, and tablesplit never changes them. So a change on the source that depends on a shard's roles
// is refused until the operator has made it on that shard's server.

// serverIDColumn is equal in two databases only if they share their roles.
const serverIDColumn = "concat(extract(epoch FROM pg_postmaster_start_time()), ' ', inet_server_port())"

// roleRights is the result of encode_role_rights(): by role, its memberships and the attributes that bypass a check.
type roleRights map[string][]string

func decodeRoleRights(encoded string) (rights roleRights, err error) {
	text, err := hex.DecodeString(encoded)
	if err == nil {
		err = json.Unmarshal(text, &rights)
	}
	return rights, err
}

// listLostRights leaves out those of a role that is dropped, which no session can then have.
func listLostRights(encodedBefore, encodedAfter string) (lost []string, err error) {
	if encodedBefore == encodedAfter {
		return nil, nil
	}
	before, err := decodeRoleRights(encodedBefore)
	if err != nil {
		return nil, err
	}
	after, err := decodeRoleRights(encodedAfter)
	for role, rights := range after {
		for _, right := range before[role] {
			if !slices.Contains(rights, right) {
				lost = append(lost, right)
			}
		}
	}
	return lost, err
}

// requireNoRight returns Refused if the server of the write side w is not the source's, and has one of lostRights.
func requireNoRight(ctx context.Context, w *meta.Store, lostRights []string, sourceServerID string) error {
	return connectInDatabase(ctx, w, func(connection *pgx.Conn) error {
		var encoded, serverID string
		err := connection.QueryRow(ctx, w.Expand("SELECT {meta}.encode_role_rights(), "+serverIDColumn)).Scan(&encoded, &serverID)
		if err != nil || serverID == sourceServerID {
			return err
		}
		own, err := decodeRoleRights(encoded)
		for _, rights := range own {
			if index := slices.IndexFunc(rights, func(right string) bool { return slices.Contains(lostRights, right) }); index >= 0 {
				return failure.New(failure.Refused, "on the server of %s, which is a write side, role %s: change it there first", w.Name, rights[index])
			}
		}
		return err
	})
}

// requireRoles returns Refused if the server of w lacks one of names, which the policies use.
func (w writeSide) requireRoles(ctx context.Context, connection *pgx.Conn, names []string) error {
	var missing *string
	const query = "SELECT min(name) FROM unnest($1::text[]) name WHERE NOT EXISTS (SELECT FROM pg_roles WHERE rolname = name::name)"
	if err := connection.QueryRow(ctx, query, names).Scan(&missing); missing == nil {
		return err
	}
	return failure.New(failure.Refused, "%s is a write side, and lacks role %q, which a policy names: create it on that server first", w.Name, *missing)
}
