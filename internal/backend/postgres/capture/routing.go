package capture

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const (
	// maxBlockedTime is how long one log's full feed may delay the other logs of its database.
	maxBlockedTime      = 2 * time.Second
	blockedPollInterval = 100 * time.Millisecond
	// commitPrefix is that of the messages whose only purpose is their commit.
	commitPrefix = "tablesplit"
	// kindOfCommitMessage stands for such a message, which has no content.
	kindOfCommitMessage = '-'
)

// relationMessage is the definition of a relation as the server has sent it. It is immutable.
type relationMessage struct {
	id   uint32
	data []byte
	// feeds has the relation's log, or every log if that is unknown. Their decoders then refuse its changes.
	feeds []*logFeed
}

// routeMessage passes a pgoutput message to the feeds that it concerns. It parses only the few bytes that say which.
func (s *walSender) routeMessage(ctx context.Context, data []byte) error {
	const beginBytes = 21
	if len(data) == 0 {
		return nil
	}
	messageType := pglogrepl.MessageType(data[0])
	if messageType == pglogrepl.MessageTypeRelation {
		return s.addRelation(ctx, data)
	}
	s.multiplexer.mutex.Lock()
	defer s.multiplexer.mutex.Unlock()
	switch messageType {
	case pglogrepl.MessageTypeBegin:
		if len(data) < beginBytes {
			return s.newMalformedError(data)
		}
		s.completeLSN, s.begin = pglogrepl.LSN(binary.BigEndian.Uint64(data[1:])), append(s.begin[:0], data...)
	case pglogrepl.MessageTypeInsert, pglogrepl.MessageTypeUpdate, pglogrepl.MessageTypeDelete:
		return s.routeChange(ctx, pgtable.GetRelationID(data), data)
	case pglogrepl.MessageTypeMessage:
		return s.routeLogicalMessage(ctx, data)
	case pglogrepl.MessageTypeTruncate:
		return s.routeTruncate(ctx, data)
	case pglogrepl.MessageTypeCommit:
		s.routeCommit(data)
	case pglogrepl.MessageTypeOrigin, pglogrepl.MessageTypeType:
	case pglogrepl.MessageTypeStreamAbort:
		// PostgreSQL 18 sends this for a subtransaction of a large aborted transaction, of which it has sent no change.
	default:
		return s.newMalformedError(data)
	}
	return ctx.Err()
}

func (s *walSender) newMalformedError(data []byte) error {
	return failure.New(failure.Corrupt, "the server of %s sent an unexpected message of type %q and %d bytes",
		s.multiplexer.store.Name, data[0], len(data))
}

func (s *walSender) routeLogicalMessage(ctx context.Context, data []byte) error {
	const prefixOffset, lengthBytes, transactionalFlag = 10, 4, 1
	prefix, rest, _ := bytes.Cut(data[min(prefixOffset, len(data)):], []byte{0})
	if len(rest) < lengthBytes {
		return s.newMalformedError(data)
	}
	if data[1] != transactionalFlag {
		return nil
	}
	if feed := s.feedsByPrefix[string(prefix)]; feed != nil && len(rest) > lengthBytes {
		s.deliverMessage(ctx, feed, feedEntry{data: data}, rest[lengthBytes])
	} else if string(prefix) == commitPrefix {
		// A decoder can wait for a commit after the lookup of a row.
		for _, feed := range s.feeds {
			if feed.hasOwnRows {
				s.deliverMessage(ctx, feed, feedEntry{data: data}, kindOfCommitMessage)
			}
		}
	}
	return ctx.Err()
}

func (s *walSender) routeTruncate(ctx context.Context, data []byte) error {
	var message pglogrepl.TruncateMessage
	if err := message.Decode(data[1:]); err != nil {
		return err
	}
	for _, id := range message.RelationIDs {
		if err := s.routeChange(ctx, id, data); err != nil {
			return err
		}
	}
	return nil
}

func (s *walSender) routeChange(ctx context.Context, relationID uint32, data []byte) error {
	relation := s.relations[relationID]
	if relation == nil {
		return s.newMalformedError(data)
	}
	for _, feed := range relation.feeds {
		s.deliverMessage(ctx, feed, feedEntry{data: data, relation: relation}, 0)
	}
	return ctx.Err()
}

func (s *walSender) routeCommit(data []byte) {
	for _, feed := range s.touchedFeeds {
		if feed.sender == s && feed.nextLSN == s.completeLSN {
			feed.addCommit(feedEntry{commitLSN: s.completeLSN, data: data})
		}
	}
	s.touchedFeeds, s.begin = s.touchedFeeds[:0], s.begin[:0]
	s.advanceTo(s.completeLSN + 1)
}

// deliverMessage releases the mutex while feed is full.
func (s *walSender) deliverMessage(ctx context.Context, feed *logFeed, entry feedEntry, kind byte) {
	for feed.sender == s && feed.unreadBytes > maxFeedBytes && ctx.Err() == nil {
		s.waitForFeed(ctx, feed)
	}
	entry.commitLSN = s.completeLSN
	if feed.sender != s || entry.commitLSN < feed.nextLSN {
		return
	}
	if feed.countedLSN != entry.commitLSN {
		feed.countedLSN, feed.messageCount, s.touchedFeeds = entry.commitLSN, 0, append(s.touchedFeeds, feed)
	}
	feed.addMessage(entry, kind, s.begin)
}

// waitForFeed waits for the session of a full feed, or detaches the feed so that the other logs continue.
func (s *walSender) waitForFeed(ctx context.Context, feed *logFeed) {
	m := s.multiplexer
	// After the sender's start, a log without a session is about to get one.
	isAbandoned := !feed.isSubscribed && time.Since(m.startTime) > maxBlockedTime
	if !s.isReplay && len(s.feeds) > 1 && (isAbandoned || feed.blockedTime > maxBlockedTime) {
		feed.detach()
		m.replayNeeded.Notify()
		return
	}
	m.mutex.Unlock()
	start := time.Now()
	feed.drained.WaitAtMost(ctx, blockedPollInterval)
	m.mutex.Lock()
	feed.blockedTime += time.Since(start)
}

func (s *walSender) addRelation(ctx context.Context, data []byte) error {
	var message pglogrepl.RelationMessage
	if err := message.Decode(data[1:]); err != nil {
		return err
	}
	relation := &relationMessage{id: message.RelationID, data: slices.Clone(data), feeds: s.feeds}
	s.relations[relation.id] = relation
	if len(s.feeds) == 1 {
		return nil
	}
	// A partition can be in another schema than its table. A relation that was dropped has only its logged schema.
	const query = `SELECT coalesce((SELECT nspname::text FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
		WHERE pg_class.oid = coalesce(pg_partition_root($1::oid), $1::oid)), $2)`
	var schemaName string
	err := s.multiplexer.connect(ctx, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, query, relation.id, message.Namespace).Scan(&schemaName)
	})
	for index, feed := range s.feeds {
		if feed.store.Options.SchemaName == schemaName {
			relation.feeds = s.feeds[index : index+1]
		}
	}
	return err
}
