package capture

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// runMainSender returns the error that ends the multiplexer.
func (m *multiplexer) runMainSender(ctx context.Context) error {
	users, err := m.readSlotUsers(ctx)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, user := range users {
		if m.feeds[user.store] == nil && user.hasPublication {
			m.feeds[user.store] = newLogFeed(user.store, user.messagePrefix, user.startLSN)
		}
	}
	startLSN := findLowestLSN(m.listFeeds())
	var excluded []*logFeed
	for {
		feeds := slices.DeleteFunc(m.listFeeds(), func(feed *logFeed) bool { return slices.Contains(excluded, feed) })
		if len(feeds) == 0 {
			return cmp.Or(err, ctx.Err(), m.newRestartError())
		}
		sender, senderContext := m.newSender(ctx, feeds, startLSN, false)
		m.main = sender
		err = m.runSender(senderContext, sender)
		m.main, startLSN = nil, sender.completeLSN
		if feed := findUnpublishedFeed(feeds, err); feed != nil {
			excluded = append(excluded, feed)
		} else if errors.Is(err, errPublicationsChanged) {
			excluded = nil
		} else {
			return err
		}
	}
}

// findUnpublishedFeed returns the feed whose publication err names as missing, or nil. Before version 18, the server
// fails at any change from a time at which one of the publications did not exist, also of another log's table.
func findUnpublishedFeed(feeds []*logFeed, err error) *logFeed {
	const undefinedObject = "42704"
	if serverError, _ := errors.AsType[*pgconn.PgError](err); serverError != nil && serverError.Code == undefinedObject {
		for _, feed := range feeds {
			if strings.Contains(serverError.Message, feed.store.Metadata) && serverError.Where != "" {
				return feed
			}
		}
	}
	return nil
}

// runReplaySender fills the detached feeds that have a session, until ctx ends.
func (m *multiplexer) runReplaySender(ctx context.Context) {
	for m.replayNeeded.Wait(ctx) {
		m.mutex.Lock()
		feeds := slices.DeleteFunc(m.listFeeds(), func(feed *logFeed) bool {
			return m.main == nil || !feed.isSubscribed || feed.sender != nil || m.attachToMain(feed)
		})
		if len(feeds) > 0 {
			m.replayFeeds(ctx, feeds)
			m.replayNeeded.Notify()
		}
		m.mutex.Unlock()
	}
}

// replayFeeds runs one replay. The caller holds the mutex.
func (m *multiplexer) replayFeeds(ctx context.Context, feeds []*logFeed) {
	const insufficientResourcesClass = "53"
	sender, senderContext := m.newSender(ctx, feeds, findLowestLSN(feeds), true)
	err := m.runSender(senderContext, sender)
	if errors.Is(err, errReplayEnded) {
		return
	}
	if conn.HasSQLState(err, insufficientResourcesClass) {
		m.stop(err) // Without a free slot or WAL sender, the next main sender replays for every log.
	}
	for _, feed := range feeds {
		if feed.sender == nil {
			m.removeFeed(feed, err)
		}
	}
}

var errReplayEnded = errors.New("no feed needs the replay")

func findLowestLSN(feeds []*logFeed) pglogrepl.LSN {
	lowest := pglogrepl.LSN(math.MaxUint64)
	for _, feed := range feeds {
		lowest = min(lowest, feed.getCompleteLSN())
	}
	return lowest
}

// newSender attaches each of feeds that is detached and needs nothing before startLSN. The caller holds the mutex.
func (m *multiplexer) newSender(
	ctx context.Context, feeds []*logFeed, startLSN pglogrepl.LSN, isReplay bool,
) (*walSender, context.Context) {
	sender := &walSender{
		multiplexer: m, isReplay: isReplay, feeds: feeds, feedsByPrefix: map[string]*logFeed{}, completeLSN: startLSN,
		relations: map[uint32]*relationMessage{},
	}
	for _, feed := range feeds {
		sender.feedsByPrefix[feed.messagePrefix] = feed
		if feed.sender == nil {
			feed.attach(sender)
		}
	}
	ctx, sender.stop = context.WithCancelCause(ctx)
	return sender, ctx
}

// runSender releases the mutex while sender runs, and then detaches its feeds.
func (m *multiplexer) runSender(ctx context.Context, sender *walSender) error {
	defer sender.stop(nil)
	startLSN := sender.completeLSN
	m.replayNeeded.Notify()
	m.mutex.Unlock()
	err := sender.run(ctx, startLSN)
	err = m.dropUndecodableLogs(ctx, sender, cmp.Or(context.Cause(ctx), err))
	m.mutex.Lock()
	for _, feed := range sender.feeds {
		if feed.sender == sender {
			feed.detach()
		}
	}
	return err
}

// dropUndecodableLogs returns the error of a sender. The server does not say which table has a text that it cannot
// convert. That text stays in the WAL after its row is corrected, so every replay would fail.
func (m *multiplexer) dropUndecodableLogs(ctx context.Context, sender *walSender, cause error) error {
	const untranslatableCharacter, characterNotInRepertoire = "22P05", "22021"
	if !conn.HasSQLState(cause, untranslatableCharacter, characterNotInRepertoire) {
		return cause
	}
	m.store.Options.Logger.Warn("a change has text that UTF-8 cannot represent; the sinks will be repaired "+
		"once no row has such text", "store", m.store.Name, "error", cause)
	for _, feed := range sender.feeds {
		head := meta.LogHead{Store: feed.store, Pool: feed.store.Pools.Application}
		if err := head.Execute(ctx, "SELECT {meta}.drop_slot()"); err != nil {
			return err
		}
	}
	return failure.New(failure.Truncated, "the log of %s has text that UTF-8 cannot represent", m.store.Name)
}

// confirmStart removes the feeds of a new sender that need a commit from before the slot's confirmedLSN.
func (m *multiplexer) confirmStart(sender *walSender, confirmedLSN pglogrepl.LSN) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, feed := range sender.feeds {
		if feed.sender == sender && feed.getCompleteLSN() < confirmedLSN {
			m.removeFeed(feed, m.newRestartError())
		}
	}
	sender.advanceTo(confirmedLSN)
}

// attachToMain replaces the main sender if that lacks only the feed's publications. The caller holds the mutex.
func (m *multiplexer) attachToMain(feed *logFeed) (isAttached bool) {
	if m.main == nil {
		return false
	}
	if !m.main.publishes(feed) && m.main.completeLSN >= feed.firstLSN && m.main.completeLSN <= feed.getCompleteLSN() {
		m.main.stop(errPublicationsChanged)
	}
	return feed.attach(m.main)
}

// mergeReplay returns the feeds of replay to the main sender where possible.
func (m *multiplexer) mergeReplay(replay *walSender) {
	isNeeded := false
	for _, feed := range replay.feeds {
		// A session that does not keep up would delay the other logs again.
		if feed.sender == replay && (feed.unreadBytes > maxFeedBytes/2 || !m.attachToMain(feed)) {
			isNeeded = true
		}
	}
	if !isNeeded {
		replay.stop(errReplayEnded)
	}
}

// readSlotUsers returns the logs that have a position in the group's slot.
func (m *multiplexer) readSlotUsers(ctx context.Context) ([]slotUser, error) {
	users, err := m.group.observeUsers(ctx, time.Now())
	isOutside := func(user slotUser) bool { return !user.retainsWAL() || !user.isAdopted }
	return slices.DeleteFunc(slices.Clone(users), isOutside), err
}

// findConfirmableLSN returns the lowest start_lsn of the group's logs, and trims their feeds. If the slot retains half
// of the server's limit, it gives up the logs without a session, because at the limit every log would lose the slot.
func (m *multiplexer) findConfirmableLSN(ctx context.Context, sender *walSender) (pglogrepl.LSN, error) {
	users, err := m.readSlotUsers(ctx)
	if err != nil || len(users) == 0 {
		return 0, ignoreDefinitionChange(err)
	}
	m.mutex.Lock()
	lowest, lowestSubscribed := sender.completeLSN, sender.completeLSN
	for _, user := range users {
		lowest = min(lowest, user.startLSN)
		if feed := m.feeds[user.store]; feed != nil {
			feed.skipTo(user.startLSN)
			if feed.isSubscribed {
				lowestSubscribed = min(lowestSubscribed, user.startLSN)
			}
		}
	}
	m.mutex.Unlock()
	if lowest == lowestSubscribed {
		return lowest, nil
	}
	head := meta.LogHead{Store: users[0].store, Pool: users[0].store.Pools.Application}
	retentionStart, err := findRetentionStart(ctx, head, lowestSubscribed)
	return max(lowest, min(retentionStart, lowestSubscribed)), ignoreDefinitionChange(err)
}

// ignoreDefinitionChange returns nil for the error of a metadata schema that an abort has just dropped.
func ignoreDefinitionChange(err error) error {
	if conn.IsDefinitionChange(err) {
		return nil
	}
	return err
}
