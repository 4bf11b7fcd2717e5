package capture

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// maxObservationAge lets the logs of a database, whose heartbeats are not in phase, share a few polls a second.
const maxObservationAge = 400 * time.Millisecond

// slotUser is what one query shows of a member of a slotGroup. It tells a log when a statement of its own is needed.
type slotUser struct {
	store                   *meta.Store
	slotName, messagePrefix string
	// startLSN is 0 if the log has no slot. confirmedLSN is the position of that slot.
	startLSN, confirmedLSN pglogrepl.LSN
	// isAdopted means that slotName is the group's.
	isUsable, isAdopted, hasPublication bool
	// numberingID is empty unless isCurrentNumbering holds.
	numberingID string
	// head is the position of the last marker. hasUnmarkedChanges means that the reader has passed it.
	head               uint64
	hasUnmarkedChanges bool
	isOwner, hasFence  bool
	// ownershipVersion changes with the table ownership, and with a start of the server.
	ownershipVersion string
	// definitionVersion changes with the table store, and within 10 s of any DDL in the database.
	definitionVersion string

	// flushLSN is the end of the WAL.
	flushLSN    pglogrepl.LSN
	requirement conn.StandbyRequirement
}

// retainsWAL is isUsable, but also holds while the log is joining the slot.
func (u *slotUser) retainsWAL() bool { return u.confirmedLSN != 0 && u.confirmedLSN <= u.startLSN }

// isDormant is the function of that name without a change.State.
func (u *slotUser) isDormant(position uint64) bool {
	return u.store.Options.Log >= 0 && !u.isOwner && u.head <= max(position, meta.InitialHead)
}

const (
	// selectInstalled returns the indexes of the metadata schemas $1 that exist, and have the present format.
	selectInstalled = `SELECT array_agg(ordinal::int - 1) FROM unnest($1::text[]) WITH ORDINALITY names(name, ordinal)
		WHERE EXISTS (SELECT FROM pg_attribute
			WHERE attrelid = to_regclass(name || '.log_progress') AND attname = 'start_lsn')`

	selectMember = `SELECT {index} AS member, '{meta}'::name AS metadata, slot_prefix, start_lsn, message_prefix, numbering,
			incarnation = {meta}.get_incarnation() AS is_current, position, reserved_position, store.xmin, owned.*
		FROM {meta}.log_progress, {meta}.log_head, {meta}.store, (SELECT bool_or(is_owner) AS is_owner,
			bool_or(fence <> 0) AS has_fence, sum(xmin::text::int8) AS version FROM {meta}.ownership) owned`

	countCatalogChanges = `SELECT sum(pg_stat_get_tuples_inserted(catalog) + pg_stat_get_tuples_updated(catalog)
		+ pg_stat_get_tuples_deleted(catalog)) FROM unnest('{pg_class, pg_attribute, pg_attrdef, pg_constraint, pg_index,
		pg_inherits, pg_trigger, pg_type, pg_enum, pg_publication, pg_publication_rel}'::regclass[]) catalog`
)

var selectUsers = `WITH slots AS MATERIALIZED (SELECT * FROM pg_replication_slots WHERE wal_status <> 'lost')
	SELECT member, name, message_prefix, coalesce(start_lsn, '0/0')::text, coalesce(confirmed_flush_lsn, '0/0')::text,
		numbering IS NOT NULL AND (confirmed_flush_lsn <= start_lsn) IS TRUE, name = {group_slot},
		EXISTS (SELECT FROM pg_publication WHERE pubname = metadata),
		coalesce(CASE WHEN is_current AND start_lsn IS NOT NULL THEN numbering::text END, ''),
		position, reserved_position > position, is_owner IS TRUE, has_fence IS TRUE,
		concat_ws(' ', version, is_current, ` + serverStartColumn + `),
		concat_ws(' ', members.xmin, (` + countCatalogChanges + `)),
		(SELECT pg_current_wal_flush_lsn()::text), (SELECT ` + conn.StandbyRequirementColumn + `)
	FROM ({members}) members CROSS JOIN LATERAL (SELECT ` + meta.BuildSlotName("slot_prefix") + `) named(name)
	LEFT JOIN slots ON slot_name = name`

// listUsers returns the members that are installed, and that have the present format.
func (g *slotGroup) listUsers(ctx context.Context, connection *pgx.Conn) ([]slotUser, error) {
	return g.listUsersAmong(ctx, connection, g.members)
}

// listUsersAmong is listUsers for some of the members. The time to plan its query grows with their number.
func (g *slotGroup) listUsersAmong(
	ctx context.Context, connection *pgx.Conn, members []*ReplicationSlot,
) ([]slotUser, error) {
	var names, queries []string
	for _, member := range members {
		names = append(names, member.Store.Metadata)
	}
	var indexes []int
	if err := connection.QueryRow(ctx, selectInstalled, names).Scan(&indexes); len(indexes) == 0 {
		return nil, err
	}
	for _, index := range indexes {
		query := strings.Replace(selectMember, "{index}", fmt.Sprint(index), 1)
		queries = append(queries, strings.ReplaceAll(query, "{meta}", names[index]))
	}
	query := strings.Replace(g.expandName(selectUsers), "{members}", strings.Join(queries, " UNION ALL "), 1)
	rows, _ := connection.Query(ctx, query)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (u slotUser, err error) {
		var index int
		err = row.Scan(&index, &u.slotName, &u.messagePrefix, &u.startLSN, &u.confirmedLSN, &u.isUsable, &u.isAdopted,
			&u.hasPublication, &u.numberingID, &u.head, &u.hasUnmarkedChanges, &u.isOwner, &u.hasFence,
			&u.ownershipVersion, &u.definitionVersion, &u.flushLSN, &u.requirement)
		u.store = members[index].Store
		return u, err
	})
}

// observeUsers returns the result of a listUsers that did not start before notBefore. The caller must not modify it.
// It has a timeout, so it reaches a promoted standby while the sessions' other statements wait for a lost primary.
func (g *slotGroup) observeUsers(ctx context.Context, notBefore time.Time) ([]slotUser, error) {
	return g.observations.GetResult(ctx, notBefore, func() (users []slotUser, err error) {
		s := g.getFirstStore()
		ctx, cancel := context.WithTimeout(s.Lifetime, conn.LostHostTimeout)
		defer cancel()
		err = g.members[0].getHead().Connect(ctx, func(connection *pgx.Conn) (err error) {
			users, err = g.listUsers(ctx, connection)
			return err
		})
		if err != nil && ctx.Err() != nil && s.Lifetime.Err() == nil {
			// Each idle connection to the lost server would cost another timeout.
			for _, member := range g.members {
				pools := member.Store.Pools
				pools.Application.Reset()
				pools.Sink.Reset()
				pools.Reader.Reset()
			}
			return nil, failure.New(failure.Unavailable, "the server of %s does not answer", s.Name)
		}
		return users, err
	})
}

// observeLog is observeUsers for the one log.
func (r *ReplicationSlot) observeLog(ctx context.Context, notBefore time.Time) (*slotUser, error) {
	users, err := r.group.observeUsers(ctx, notBefore)
	for i := range users {
		if users[i].store == r.Store && err == nil {
			return &users[i], nil
		}
	}
	if err == nil || conn.IsDefinitionChange(err) {
		return nil, failure.New(failure.Unavailable, "a metadata schema in the database of %s is missing", r.Store.Name)
	}
	return nil, err
}

// inspectionSchedule says when to compare a log's table with its description, which takes several catalog queries.
type inspectionSchedule struct {
	interval          time.Duration
	lastTime          time.Time
	definitionVersion string
}

// computeInspectionInterval returns a second for up to 4 shards, and a minute for 64. DDL starts an inspection sooner.
func computeInspectionInterval(s *meta.Store) time.Duration {
	return max(heartbeatInterval, s.ScalePollInterval(4*time.Second)-4*time.Second)
}

// takeDue reports whether an inspection is due, and then counts it as done. user is nil after a failed observation.
func (i *inspectionSchedule) takeDue(user *slotUser) bool {
	age := time.Since(i.lastTime)
	if age < i.interval && (user == nil || user.definitionVersion == i.definitionVersion || age < heartbeatInterval) {
		return false
	}
	if i.lastTime = time.Now(); user != nil {
		i.definitionVersion = user.definitionVersion
	}
	return true
}
