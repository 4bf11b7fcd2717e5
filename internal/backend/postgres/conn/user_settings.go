package conn

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	maxUserSettingsAge = 10 * time.Second
	setLocally         = "SELECT count(set_config(name, value, true)) FROM unnest($1::text[], $2::text[]) setting(name, value)"
)

// UserSettings are what a new session of the application would have instead of statementSettings and sessionSettings.
// Triggers and functions need them, if tablesplit writes on behalf of the application. The value is immutable.
type UserSettings struct {
	// IsolationLevel is in the spelling of default_transaction_isolation.
	IsolationLevel string
	// names are the keys of statementSettings. userValues and ownValues are in their order.
	names, userValues, ownValues []string
	readTime                     time.Time
}

// IsReadCommitted reports whether each statement of a transaction at IsolationLevel has its own snapshot.
func (u *UserSettings) IsReadCommitted() bool {
	return u.IsolationLevel == "read committed" || u.IsolationLevel == "read uncommitted"
}

// QueueWithSettings calls queue, whose statements then run under the user's settings.
func (u *UserSettings) QueueWithSettings(batch *pgx.Batch, queue func() error) error {
	batch.Queue(setLocally, u.names, u.userValues)
	err := queue()
	batch.Queue(setLocally, u.names, u.ownValues)
	return err
}

// GetUserSettings takes a connection of the pools. Its startup parameters hide the defaults, so a brief second session
// reads them. If the server refuses that, the previous result stands.
func (p *ConnectionPools) GetUserSettings(ctx context.Context, connection *pgx.Conn) (*UserSettings, error) {
	last := p.userSettings.Load()
	if last != nil && time.Since(last.readTime) < maxUserSettingsAge {
		return last, nil
	}
	config := connection.Config()
	current, err := p.userSettingReads.GetResult(ctx, time.Now().Add(-time.Second), func() (*UserSettings, error) {
		return readUserSettings(config)
	})
	if err != nil && last != nil {
		return last, nil
	} else if err == nil {
		p.userSettings.Store(current)
	}
	return current, err
}

func readUserSettings(config *pgx.ConnConfig) (*UserSettings, error) {
	ctx, cancel := context.WithTimeout(context.Background(), ConnectTimeout)
	defer cancel()
	u := &UserSettings{names: slices.Collect(maps.Keys(statementSettings)), readTime: time.Now()}
	for _, name := range u.names {
		u.ownValues = append(u.ownValues, statementSettings[name])
		delete(config.RuntimeParams, name)
	}
	delete(config.RuntimeParams, "default_transaction_isolation")
	session, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	defer session.Close(ctx)
	const query = "SELECT current_setting('default_transaction_isolation'), ARRAY(SELECT current_setting(unnest($1::text[])))"
	return u, session.QueryRow(ctx, query, u.names).Scan(&u.IsolationLevel, &u.userValues)
}
