package capture

import (
	"crypto/tls"
	"net"
	"time"
)

const (
	senderPause = 20 * time.Millisecond
	// maxPausedLag is the most that a WAL sender may be behind when it is paused.
	maxPausedLag = 5 * time.Millisecond
)

// pausedSenderSettings end a WAL sender whose reader's host disappears during a pause, when wal_sender_timeout is not
// checked. A server that is shutting down would wait for it.
var pausedSenderSettings = map[string]string{
	"tcp_keepalives_idle": "10", "tcp_keepalives_interval": "5", "tcp_keepalives_count": "2",
}

// senderBatcher makes a busy server's WAL sender decode in batches.
//
// Every flush of the WAL wakes each sender of the server, which then reads the WAL, decodes a commit or two, and sends
// a keepalive. No setting changes that, but a sender that has received part of a message sleeps until it has the rest.
// So the reader sends a status in two parts whenever the sender has caught up. See journal/postgresql-speed.md.
type senderBatcher struct {
	// lastKeepalive is on the server's clock.
	lastKeepalive, pauseEnd time.Time
}

// addKeepalive reports whether to pause the sender now. A keepalive follows the WAL that was flushed at the time of the
// previous one, so their distance bounds the sender's lag.
func (b *senderBatcher) addKeepalive(serverTime time.Time) (startsPause bool) {
	lag, now := serverTime.Sub(b.lastKeepalive), time.Now()
	b.lastKeepalive = serverTime
	if startsPause = lag <= maxPausedLag && now.After(b.pauseEnd); startsPause {
		b.pauseEnd = now.Add(senderPause)
	}
	return startsPause
}

// pausingWriter sends the first byte of a message at once, and the rest after senderPause. The rest waits in the
// kernel, which sends it after 200 ms even if this process is stopped. Without TCP_CORK there is no pause.
type pausingWriter struct{ connection net.Conn }

func (w pausingWriter) Write(message []byte) (int, error) {
	if _, err := w.connection.Write(message[:1]); err != nil {
		return 0, err
	}
	setCork(w.getSocket(), 1)
	time.AfterFunc(senderPause, w.release)
	count, err := w.connection.Write(message[1:])
	return 1 + count, err
}

// release sends the rest of the message.
func (w pausingWriter) release() { setCork(w.getSocket(), 0) }

func (w pausingWriter) getSocket() net.Conn {
	if encrypted, isEncrypted := w.connection.(*tls.Conn); isEncrypted {
		return encrypted.NetConn()
	}
	return w.connection
}
