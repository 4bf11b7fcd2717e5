package proxy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/pgroute"
)

const (
	transactionsPerSeed = 12
	readAllTables       = `TABLE shipments ORDER BY id; TABLE events ORDER BY id; TABLE accounts ORDER BY id;
		TABLE notes ORDER BY id; TABLE carriers`
)

// sideModel tells from the generator's templates alone whether R25 allows a refusal.
type sideModel struct {
	cutOverShards []int
	hasSnapshot   bool
	// written and used have the sides of the transaction so far. The source is -1.
	written, used map[int]bool
	mayRefuse     bool
}

func (m *sideModel) listSides(statement routedStatement) (sides []int) {
	if statement.reach == reachesNothing {
		return nil
	}
	if statement.reach != reachesAccounts {
		return []int{-1}
	}
	for _, account := range statement.accounts {
		shard := pgroute.ComputeShard(strconv.Itoa(account), freightShardCount)
		if !slices.Contains(m.cutOverShards, shard) {
			shard = -1
		}
		sides = append(sides, shard)
	}
	return slices.Compact(sides)
}

// record sets mayRefuse for an exchange.
func (m *sideModel) record(next routedExchange) {
	m.mayRefuse, m.hasSnapshot = false, m.hasSnapshot || strings.Contains(next.begin, "REPEATABLE")
	for _, statement := range next.statements {
		sides := m.listSides(statement)
		hasWrittenShard := len(m.written) > 1 || len(m.written) == 1 && !m.written[-1]
		isAcrossShards := statement.reach == reachesEverything || len(sides) > 1
		for _, side := range sides {
			if m.used[side] = true; statement.writes {
				m.written[side] = true
			}
		}
		m.mayRefuse = m.mayRefuse || statement.reach == isUnsupported || isAcrossShards && hasWrittenShard ||
			statement.writes && len(m.written) > 1 || m.hasSnapshot && len(sides) > 0 && len(m.used) > 1
		if len(sides) > 0 && (strings.Contains(statement.text, "{id}") || strings.Contains(statement.text, "{tracking}")) {
			// A lookup that finds no row shows no side, so the snapshot can be on any.
			m.used[freightShardCount] = true
		}
	}
	m.mayRefuse = m.mayRefuse && len(m.cutOverShards) > 0
}

// comparedSession sends the same messages to the proxy and to the unsplit database.
type comparedSession struct {
	*testing.T
	proxied, unsplit *pgconn.HijackedConn
	prepared         map[string]bool
	// typeNames replaces each OID that the unsplit database assigns by itself.
	sourceNames, unsplitNames   map[uint32]string
	comparedCount, refusedCount int
}

func (c *freightCluster) openComparedSession() *comparedSession {
	readNames := func(address string) map[uint32]string {
		rows, _ := c.connect(address).Query(c.Context(), `SELECT oid, typname::text FROM pg_type WHERE oid >= 16384
			UNION ALL SELECT oid, relname FROM pg_class WHERE oid >= 16384`)
		names, oid, name := map[uint32]string{}, uint32(0), ""
		must(pgx.ForEachRow(rows, []any{&oid, &name}, func() error { names[oid] = name; return nil }))
		return names
	}
	s := &comparedSession{
		T: c.T, prepared: map[string]bool{}, sourceNames: readNames(c.sourceURL), unsplitNames: readNames(c.unsplitURL),
		proxied: must(must(pgconn.Connect(c.Context(), c.proxyURL)).Hijack()),
		unsplit: must(must(pgconn.Connect(c.Context(), c.unsplitURL)).Hijack()),
	}
	c.Cleanup(func() { _, _ = s.proxied.Conn.Close(), s.unsplit.Conn.Close() })
	return s
}

// send returns the replies, with names in place of the OIDs of tables and types.
func (s *comparedSession) send(connection *pgconn.HijackedConn, names map[uint32]string, sent messages) string {
	var replies strings.Builder
	for _, message := range sent {
		connection.Frontend.Send(message)
	}
	if err := connection.Conn.SetDeadline(time.Now().Add(2 * time.Minute)); err != nil || connection.Frontend.Flush() != nil {
		return "the connection has failed"
	}
	// A statement of a Query that fails may or may not have had its RowDescription.
	var columns strings.Builder
	for {
		message, err := connection.Frontend.Receive()
		if err != nil {
			return replies.String() + err.Error()
		}
		if _, isError := message.(*pgproto3.ErrorResponse); !isError {
			replies.WriteString(columns.String())
		}
		columns.Reset()
		switch message := message.(type) {
		case *pgproto3.RowDescription:
			for _, field := range message.Fields {
				fmt.Fprintln(&columns, string(field.Name), names[field.TableOID], field.TableAttributeNumber,
					names[field.DataTypeOID], field.DataTypeSize, field.Format)
			}
		case *pgproto3.DataRow:
			for _, value := range message.Values {
				// A binary array has its element's type.
				if len(value) > 20 && value[0] == 0 {
					oid := uint32(value[8])<<24 | uint32(value[9])<<16 | uint32(value[10])<<8 | uint32(value[11])
					value = append([]byte(names[oid]), value[12:]...)
				}
				fmt.Fprintf(&replies, "%q ", value)
			}
			replies.WriteString("\n")
		case *pgproto3.ErrorResponse:
			fmt.Fprintln(&replies, "ERROR", message.Code, message.Message, message.SchemaName, message.ConstraintName)
		case *pgproto3.ReadyForQuery:
			connection.TxStatus = message.TxStatus
			return replies.String() + "ReadyForQuery " + string(message.TxStatus)
		default:
			replies.WriteString(describeReply(message, connection.ParameterStatuses))
		}
	}
}

// compareTransaction fails unless each reply is equal, or is a refusal that the model allows.
func (s *comparedSession) compareTransaction(label string, exchanges []routedExchange, cutOverShards []int) {
	model := sideModel{cutOverShards: cutOverShards, written: map[int]bool{}, used: map[int]bool{}}
	var transcript strings.Builder
	for _, next := range exchanges {
		for _, message := range next.sent {
			fmt.Fprintln(&transcript, describeMessage(message))
		}
		model.record(next)
		actual := s.send(s.proxied, s.sourceNames, next.sent)
		if strings.Contains(actual, "ERROR TS005") && model.mayRefuse {
			s.refusedCount++
			transcript.WriteString("(refused)\n\n")
			s.send(s.unsplit, nil, messages{&pgproto3.Query{String: next.begin + "; SELECT 1 / 0"}})
			s.closeStatements(next.sent)
			if s.proxied.TxStatus == s.unsplit.TxStatus {
				continue
			}
		}
		if expected := s.send(s.unsplit, s.unsplitNames, next.sent); actual != expected {
			s.Fatalf("%s:\n%sthe unsplit database sent:\n%s\nthe proxy sent:\n%s", label, &transcript, expected, actual)
		}
		if transcript.WriteString("\n"); strings.Contains(actual, "ERROR") {
			s.closeStatements(next.sent)
		}
		s.comparedCount++
	}
}

// closeStatements removes the names that a failed exchange has prepared, or was to prepare.
func (s *comparedSession) closeStatements(sent messages) {
	for _, message := range sent {
		if parse, isParse := message.(*pgproto3.Parse); isParse && parse.Name != "" {
			delete(s.prepared, parse.Name)
			for _, connection := range []*pgconn.HijackedConn{s.proxied, s.unsplit} {
				s.send(connection, nil, messages{&pgproto3.Close{ObjectType: 'S', Name: parse.Name}, &pgproto3.Sync{}})
			}
		}
	}
}

// The sessions, with their settings and prepared statements, last through all phases.
func TestRandomTransactionsGetTheRepliesOfAnUnsplitDatabase(t *testing.T) {
	t.Parallel()
	for layout, hasShardDatabases := range map[string]bool{"schemas": false, "databases": true} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			c := createFreightServers(t)
			runSQL(t, c.sourceURL, freightSchema)
			runSQL(t, c.unsplitURL, freightSchema)
			c.startNodes(hasShardDatabases, freightGroupFlags...)
			sessions, phaseCount := []*comparedSession{c.openComparedSession(), c.openComparedSession()}, uint64(0)
			comparePhase := func(phase string, cutOverShards ...int) {
				phaseCount++
				for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
					generator := routingGenerator{rand.New(rand.NewPCG(seed, phaseCount))}
					for index := range transactionsPerSeed {
						session := sessions[index%len(sessions)]
						label := fmt.Sprintf("%s, seed %d, transaction %d", phase, seed, index)
						session.compareTransaction(label, generator.generateTransaction(session.prepared), cutOverShards)
					}
				}
				all := messages{&pgproto3.Query{String: readAllTables}}
				sessions[0].compareTransaction(phase, []routedExchange{{exchange: exchange{sent: all}}}, nil)
				t.Logf("%s: %d replies equal so far, and %d refusals", phase, sessions[0].comparedCount, sessions[0].refusedCount)
			}
			cutOver := func(arguments ...string) {
				c.runHandoff(append([]string{"cutover", "--relax-constraints", "--accept-unsupported-queries"}, arguments...)...)
			}
			comparePhase("before the split")
			c.runCommand("start")
			comparePhase("during the copy")
			c.runCommand("wait", "--until", "ready")
			cutOver("--shards", "1,2")
			comparePhase("canary", 1, 2)
			cutOver()
			comparePhase("cut over", 0, 1, 2, 3)
			c.runHandoff("rollback")
			comparePhase("rolled back")
			cutOver()
			c.runCommand("finish", "--yes")
			comparePhase("finished", 0, 1, 2, 3)
		})
	}
}
