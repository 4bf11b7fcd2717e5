package conn

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
)

// A reload of the server's configuration changes synchronous_commit in every session that has not set it, and off loses
// acknowledged commits in a crash. So each session sets it, and follows the configured level unless that is off.
const (
	pinCommitLevel = `RESET synchronous_commit;
		SELECT set_config('synchronous_commit', coalesce(nullif(current_setting('synchronous_commit'), 'off'), 'on'), false)`
	commitLevelRefreshInterval = time.Second
	// commitLevelTimeKey is in a connection's CustomData, with the time of its last pinCommitLevel.
	commitLevelTimeKey = "commit level time"
)

// refreshCommitLevel has the results of a pool's PrepareConn.
func refreshCommitLevel(ctx context.Context, connection *pgx.Conn) (isUsable bool, err error) {
	data := connection.PgConn().CustomData()
	pinnedAt, isPinned := data[commitLevelTimeKey].(time.Time)
	if isPinned && time.Since(pinnedAt) < commitLevelRefreshInterval {
		return true, nil
	}
	data[commitLevelTimeKey] = time.Now()
	attemptContext, cancel := context.WithTimeout(ctx, ConnectTimeout)
	defer cancel()
	if _, err = connection.Exec(attemptContext, pinCommitLevel); isPinned && ctx.Err() == nil {
		return err == nil, nil // The server may have closed an idle connection.
	}
	return err == nil, err
}
