package conn

import (
	"context"
	"net"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// hostOrder remembers which of a URL's hosts was last the primary. pgconn tries the hosts in turn, so after a failover
// each new connection would otherwise wait ConnectTimeout for a former primary that does not answer.
type hostOrder struct {
	primary atomic.Pointer[pgconn.FallbackConfig]
}

// listHosts has two entries for a host that is tried with and without TLS.
func listHosts(config *pgconn.Config) []*pgconn.FallbackConfig {
	return append([]*pgconn.FallbackConfig{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}, config.Fallbacks...)
}

func isSameHost(a, b *pgconn.FallbackConfig) bool { return a.Host == b.Host && a.Port == b.Port }

// recordPrimary takes the host of a new connection.
func (o *hostOrder) recordPrimary(ctx context.Context, connection *pgx.Conn) {
	config := &connection.Config().Config
	hosts := slices.CompactFunc(listHosts(config), isSameHost)
	remote, isTCP := connection.PgConn().Conn().RemoteAddr().(*net.TCPAddr)
	if len(hosts) == 1 || !isTCP {
		return
	}
	for _, host := range hosts {
		if int(host.Port) != remote.Port {
			continue
		}
		addresses, _ := config.LookupFunc(ctx, host.Host) // The next connection repeats a lookup that fails.
		if slices.ContainsFunc(addresses, func(address string) bool { return remote.IP.Equal(net.ParseIP(address)) }) {
			o.primary.Store(host)
			return
		}
	}
}

// PreferPrimary moves the last primary to the front of the hosts of config.
func (o *hostOrder) PreferPrimary(config *pgconn.Config) {
	primary := o.primary.Load()
	if primary == nil {
		return
	}
	hosts := slices.Concat(
		slices.DeleteFunc(listHosts(config), func(host *pgconn.FallbackConfig) bool { return !isSameHost(host, primary) }),
		slices.DeleteFunc(listHosts(config), func(host *pgconn.FallbackConfig) bool { return isSameHost(host, primary) }))
	config.Host, config.Port, config.TLSConfig, config.Fallbacks = hosts[0].Host, hosts[0].Port, hosts[0].TLSConfig, hosts[1:]
}
