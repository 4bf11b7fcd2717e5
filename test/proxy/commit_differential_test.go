package proxy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

const episodesPerSeed = 8

// compareExchange sends messages to both databases, and returns the replies, which must be equal.
func (s *comparedSession) compareExchange(transcript *strings.Builder, sent messages) string {
	s.Helper()
	for _, message := range sent {
		fmt.Fprintln(transcript, describeMessage(message))
	}
	actual, expected := s.send(s.proxied, s.sourceNames, sent), s.send(s.unsplit, s.unsplitNames, sent)
	if actual != expected {
		s.Fatalf("\n%sthe unsplit database sent:\n%s\nthe proxy sent:\n%s", transcript, expected, actual)
	}
	return actual
}

func encodeQuery(text string) messages {
	return messages{&pgproto3.Query{String: accountReplacer.Replace(text)}}
}

// openSessionFor returns a session whose failures belong to a subtest.
func (c *freightCluster) openSessionFor(t *testing.T) *comparedSession {
	session := c.openComparedSession()
	session.T = t
	t.Cleanup(func() { _, _ = session.proxied.Conn.Close(), session.unsplit.Conn.Close() })
	return session
}

// compareInterleavedSessions runs two sessions whose transactions overlap, in an order that the seed determines. After
// each episode a third one compares the committed rows and the advisory locks.
func (c *freightCluster) compareInterleavedSessions(t *testing.T) {
	sessions, observer := []*comparedSession{c.openSessionFor(t), c.openSessionFor(t)}, c.openSessionFor(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		random, transcript := rand.New(rand.NewPCG(seed, 0)), &strings.Builder{}
		fmt.Fprintln(transcript, "seed", seed)
		remaining := make([][]messages, len(sessions))
		for episodeCount := 0; episodeCount < episodesPerSeed || len(slices.Concat(remaining...)) > 0; {
			index := random.IntN(len(sessions))
			if len(remaining[index]) == 0 && episodeCount >= episodesPerSeed {
				continue
			}
			if len(remaining[index]) == 0 {
				remaining[index] = commitGenerator{random, index}.generateEpisode()
				episodeCount++
			}
			session := sessions[index]
			fmt.Fprintf(transcript, "session %d:\n", index)
			// A failed transaction rejects an Execute either for itself or for its missing portal.
			var replies string
			if _, isExecute := remaining[index][0][0].(*pgproto3.Execute); !isExecute || session.unsplit.TxStatus != 'E' {
				replies = session.compareExchange(transcript, remaining[index][0])
			}
			// The error may have skipped a BEGIN.
			if remaining[index] = remaining[index][1:]; strings.Contains(replies, "ERROR") && session.unsplit.TxStatus == 'I' {
				remaining[index] = nil
			}
			if len(remaining[index]) > 0 {
				continue
			}
			if session.unsplit.TxStatus != 'I' {
				session.compareExchange(transcript, encodeQuery("ROLLBACK"))
			}
			fmt.Fprintln(transcript, "observer:")
			observer.compareExchange(transcript, encodeQuery(fmt.Sprintf("SELECT pg_try_advisory_xact_lock(%d)", 100+index)))
		}
		observer.compareExchange(transcript, encodeQuery(readAllTables))
	}
}
