package conn

import (
	"context"
	"maps"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

// ParseURL replaces two of libpq's defaults. sslmode=prefer accepts any certificate, or none, so beyond
// loopback it becomes verify-full. target_session_attrs=any accepts a standby, whose rows are old.
func ParseURL(address string) (*pgxpool.Config, error) {
	parsed, err := pgxpool.ParseConfig(address)
	if err != nil {
		return nil, err
	}
	_, rawQuery, hasQuery := strings.Cut(address, "?")
	query, _ := url.ParseQuery(rawQuery) // ParseConfig has accepted it.
	isRemote := isRemoteHost(parsed.ConnConfig.Host) ||
		slices.ContainsFunc(parsed.ConnConfig.Fallbacks, func(fallback *pgconn.FallbackConfig) bool { return isRemoteHost(fallback.Host) })
	if isRemote && !query.Has("sslmode") && os.Getenv("PGSSLMODE") == "" {
		separator := "?"
		if hasQuery {
			separator = "&"
		}
		if parsed, err = pgxpool.ParseConfig(address + separator + "sslmode=verify-full"); err != nil {
			return nil, err
		}
	}
	parsed.ConnConfig.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
	parsed.ConnConfig.DialFunc = serverDialer.DialContext
	maps.Copy(parsed.ConnConfig.RuntimeParams, keepaliveSettings)
	return parsed, nil
}

func isRemoteHost(host string) bool {
	network, _ := pgconn.NetworkAddress(host, 0)
	return network != "unix" && !config.IsLoopbackHost(host)
}

func ConnectToURL(ctx context.Context, address string) (*pgx.Conn, error) {
	parsed, err := ParseURL(address)
	if err != nil {
		return nil, err
	}
	parsed.ConnConfig.RuntimeParams["client_encoding"] = "UTF8"
	return pgx.ConnectConfig(ctx, parsed.ConnConfig)
}
