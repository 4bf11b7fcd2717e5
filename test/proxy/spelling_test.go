package proxy

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

const templatesPerSeed = 12

// Each key type has a cluster, whose shards are databases for one type and schemas for the other.
func TestRandomSpellingsAndRoutinesGetTheRepliesOfAnUnsplitDatabase(t *testing.T) {
	t.Parallel()
	for index, keyType := range keyTypes {
		t.Run(keyType.name[:4], func(t *testing.T) {
			t.Parallel()
			c := createFreightServers(t)
			for _, address := range []string{c.sourceURL, c.unsplitURL} {
				runSQL(t, address, fmt.Sprintf(spellingSchema, keyType.name, keyType.query))
			}
			c.startNodes(index == 0, strings.Fields("--colocate accounts:id --colocate events --colocate profiles --reference carriers")...)
			c.runCommand("start")
			c.runCommand("wait", "--until", "ready")
			if output, _ := c.tryCommand("check"); output == nil {
				t.Fatal("check has failed for code that stays within its shard key")
			}
			session, generator := c.openComparedSession(), &spellingGenerator{keyType: keyType}
			for phase, shards := range []string{"1,2", "0,3"} {
				c.runHandoff("cutover", "--relax-constraints", "--accept-unsupported-queries", "--shards", shards)
				for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
					generator.Rand = rand.New(rand.NewPCG(seed, uint64(phase)))
					for range templatesPerSeed {
						session.compareStatements(fmt.Sprintf("shards %s, seed %d", shards, seed), generator.generateStatements())
					}
				}
				const readAll = "TABLE accounts ORDER BY 1; TABLE shipments ORDER BY 1; TABLE events ORDER BY 1, 2; TABLE profiles ORDER BY 1"
				session.compareStatements("at the end", []spelledStatement{{sent: messages{&pgproto3.Query{String: readAll}}}})
			}
			t.Logf("%d replies are equal, and %d are refusals", session.comparedCount, session.refusedCount)
		})
	}
}

// compareStatements fails unless each reply is equal, or is a refusal that its statement allows.
func (s *comparedSession) compareStatements(label string, statements []spelledStatement) {
	for _, statement := range statements {
		actual := s.send(s.proxied, s.sourceNames, statement.sent)
		if statement.mayRefuse && strings.Contains(actual, "ERROR TS005") {
			s.refusedCount++
			continue
		}
		if expected := s.send(s.unsplit, s.unsplitNames, statement.sent); actual != expected {
			s.Fatalf("%s: %s\n%s\nthe unsplit database sent:\n%s\nthe proxy sent:\n%s", label, describeMessage(statement.sent[0]),
				describeMessage(statement.sent[min(1, len(statement.sent)-1)]), expected, actual)
		}
		s.comparedCount++
	}
}
