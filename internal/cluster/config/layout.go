package config

import (
	"fmt"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

// DefaultBasePort is the first of the 15 ports that the nodes of a real host use.
const DefaultBasePort = 7400

// dedicatedSourceHostCount is the cluster size from which the source's hosts run no shard, index or splitter.
const dedicatedSourceHostCount = 6

// GetDefaultNodeCounts returns the number of local nodes per role for this machine.
func GetDefaultNodeCounts() map[Role]int {
	counts := map[Role]int{RoleSource: 3, RoleShard: 3, RoleSearch: 3, RoleSplitter: 2, RoleController: 3, RoleGateway: 1}
	if runtime.NumCPU() >= 16 {
		counts[RoleShard], counts[RoleSplitter] = 6, 3
	}
	return counts
}

// LayOutLocalNodes returns single-role nodes named ROLE-N. counts overrides GetDefaultNodeCounts,
// and allocateAddress returns a new loopback host:port at each call.
func LayOutLocalNodes(counts map[Role]int, allocateAddress func() (string, error)) ([]Node, error) {
	var nodes []Node
	for _, role := range Roles {
		count, isSet := counts[role]
		if !isSet {
			count = GetDefaultNodeCounts()[role]
		}
		for i := range count {
			node := Node{Name: fmt.Sprintf("%s-%d", role, i), Roles: []Role{role}}
			node.DataDirectory = filepath.Join("data", node.Name)
			addresses := []*string{&node.Address, &node.HTTPAddress}
			if role == RoleProxy {
				addresses = append(addresses, &node.SQLAddress)
			}
			for _, address := range addresses {
				var err error
				if *address, err = allocateAddress(); err != nil {
					return nil, err
				}
			}
			nodes = append(nodes, node)
		}
	}
	return nodes, nil
}

// Host is a machine of a real cluster.
type Host struct{ Name, Zone string }

// ParseHosts parses a list of HOST or HOST@ZONE.
func ParseHosts(specifications []string) ([]Host, error) {
	var hosts []Host
	for _, specification := range specifications {
		name, zone, _ := strings.Cut(strings.TrimSpace(specification), "@")
		if name == "" || strings.Contains(name, ":") && net.ParseIP(name) == nil {
			return nil, fmt.Errorf("host %q is not of the form HOST or HOST@ZONE", specification)
		}
		if slices.ContainsFunc(hosts, func(host Host) bool { return host.Name == name }) {
			return nil, fmt.Errorf("host %q is listed twice", name)
		}
		hosts = append(hosts, Host{Name: name, Zone: zone})
	}
	return hosts, nil
}

// HostLayout is where the nodes of real hosts listen and keep their data.
type HostLayout struct {
	BasePort      int
	DataDirectory string
}

// LayOutHostNodes returns the nodes of a new cluster on real hosts, one process per role and host.
// Three hosts in as many zones as possible get the source and the controller.
func LayOutHostNodes(hosts []Host, layout HostLayout) ([]Node, error) {
	if len(hosts) < ReplicaCount {
		return nil, fmt.Errorf("a cluster needs at least %d hosts, and %d are given", ReplicaCount, len(hosts))
	}
	var sourceHosts []Host
	for _, needsNewZone := range []bool{true, false} {
		for _, host := range hosts {
			conflicts := func(chosen Host) bool { return chosen == host || needsNewZone && chosen.Zone == host.Zone }
			if len(sourceHosts) < ReplicaCount && !slices.ContainsFunc(sourceHosts, conflicts) {
				sourceHosts = append(sourceHosts, host)
			}
		}
	}
	var nodes []Node
	for _, host := range hosts {
		isSource := slices.Contains(sourceHosts, host)
		if isSource {
			nodes = append(nodes, layout.LayOutNodes(host, []Role{RoleSource, RoleController})...)
		}
		if !isSource || len(hosts) < dedicatedSourceHostCount {
			nodes = append(nodes, layout.LayOutNodes(host, WorkerRoles)...)
		}
	}
	return nodes, nil
}

// WorkerRoles are the roles that spread over all hosts.
var WorkerRoles = []Role{RoleShard, RoleSearch, RoleSplitter, RoleGateway, RoleProxy}

// LayOutNodes returns a node named HOST-ROLE for each role.
func (l HostLayout) LayOutNodes(host Host, roles []Role) []Node {
	nodes := make([]Node, len(roles))
	for i, role := range roles {
		port := l.BasePort + 2*slices.Index(Roles, role)
		name := strings.ReplaceAll(host.Name, ":", "_") + "-" + string(role)
		nodes[i] = Node{
			Name: name, Roles: []Role{role}, Host: host.Name, Zone: host.Zone, DataDirectory: filepath.Join(l.DataDirectory, name),
			Address: net.JoinHostPort(host.Name, strconv.Itoa(port)), HTTPAddress: net.JoinHostPort(host.Name, strconv.Itoa(port+1)),
		}
		if net.ParseIP(host.Name) == nil {
			// A host's own name often resolves to loopback on that host.
			nodes[i].Listen, nodes[i].HTTPListen = ":"+strconv.Itoa(port), ":"+strconv.Itoa(port+1)
		}
		if role != RoleProxy {
			continue
		}
		nodes[i].SQLAddress = net.JoinHostPort(host.Name, strconv.Itoa(port+2))
		if nodes[i].Listen != "" {
			nodes[i].SQLListen = ":" + strconv.Itoa(port+2)
		}
	}
	return nodes
}
