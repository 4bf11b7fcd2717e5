package conn

import (
	"net"
	"slices"
	"strconv"
	"strings"
)

// GetAddress returns the hosts and the database of the store's URL, without its credentials and options.
func (p *ConnectionPools) GetAddress() string {
	config := &p.Sink.Config().ConnConfig.Config
	var hosts []string
	for _, host := range listHosts(config) {
		hosts = append(hosts, net.JoinHostPort(host.Host, strconv.Itoa(int(host.Port))))
	}
	slices.Sort(hosts)
	return strings.Join(slices.Compact(hosts), ",") + "/" + config.Database
}
