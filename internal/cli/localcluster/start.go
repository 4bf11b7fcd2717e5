package localcluster

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	startTimeout  = 3 * time.Minute
	probeTimeout  = 2 * time.Second
	probeInterval = 50 * time.Millisecond

	portReleaseTimeout = 5 * time.Second
)

// Start starts the nodes that are not running, and returns once every node's /readyz succeeds.
func (c *Cluster) Start(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	probes, err := c.newProbeClient()
	if err != nil {
		return err
	}
	defer probes.CloseIdleConnections()
	if err := c.waitForFreeAddresses(ctx); err != nil {
		return err
	}
	if err := c.startServers(ctx); err != nil {
		return err
	}
	started := map[string]bool{}
	for {
		if err := c.startMissingNodes(started); err != nil {
			return err
		}
		if err = c.probeNodes(ctx, probes, c.Config.Nodes); err == nil {
			return nil
		}
		if !wait.Sleep(ctx, probeInterval) {
			return fmt.Errorf("the cluster is not ready (logs are in %s): %w", c.GetLogDirectory(), err)
		}
	}
}

// WaitUntilReady returns once /readyz succeeds on the named nodes.
func (c *Cluster) WaitUntilReady(ctx context.Context, names ...string) error {
	probes, err := c.newProbeClient()
	if err != nil {
		return err
	}
	defer probes.CloseIdleConnections()
	nodes := slices.DeleteFunc(slices.Clone(c.Config.Nodes), func(node config.Node) bool {
		return !slices.Contains(names, node.Name)
	})
	for {
		if err := c.probeNodes(ctx, probes, nodes); err == nil || !wait.Sleep(ctx, probeInterval) {
			return err
		}
	}
}

func (c *Cluster) newProbeClient() (*http.Client, error) {
	tlsConfig, err := c.Config.LoadClientTLS()
	return &http.Client{Timeout: probeTimeout, Transport: &http.Transport{TLSClientConfig: tlsConfig}}, err
}

// waitForFreeAddresses fails if another process serves at the address of a stopped node. If the directory is a copy, that
// process belongs to the original cluster, which has the same tokens and would pass the probes and accept this cluster's nodes.
func (c *Cluster) waitForFreeAddresses(ctx context.Context) error {
	// A node that was just killed can release its locks before its port.
	ctx, cancel := context.WithTimeout(ctx, portReleaseTimeout)
	defer cancel()
	for _, node := range c.Config.Nodes {
		for c.hasForeignListener(node) {
			if !wait.Sleep(ctx, probeInterval) {
				return fmt.Errorf("node %s is not running, and another process listens at its address %s: if %s is a copy, stop the original cluster first",
					node.Name, node.HTTPAddress, filepath.Dir(c.Config.Path))
			}
		}
	}
	return nil
}

func (c *Cluster) hasForeignListener(node config.Node) bool {
	_, isLocked := findDirectoryOwner(c.FindNode(node.Name))
	return !isLocked && !c.IsRunning(node.Name) && isListening(node.HTTPAddress)
}

// startMissingNodes starts each node at most once. It runs repeatedly, because a
// node that was killed just before Start can still appear to be running.
func (c *Cluster) startMissingNodes(started map[string]bool) error {
	for _, node := range c.Config.Nodes {
		switch {
		case c.IsRunning(node.Name):
		case started[node.Name]:
			return fmt.Errorf("node %s exited: %s", node.Name, c.ReadLogTail(node.Name))
		case isListening(node.HTTPAddress):
			// The operator started it with `tablesplit node`.
		default:
			started[node.Name] = true
			if err := c.StartNode(node.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

func isListening(address string) bool {
	connection, err := net.DialTimeout("tcp", address, probeTimeout)
	return err == nil && connection.Close() == nil
}

func (c *Cluster) probeNodes(ctx context.Context, probes *http.Client, nodes []config.Node) error {
	token, err := c.Config.ReadAdminToken()
	if err != nil {
		return err
	}
	for _, node := range nodes {
		// A proxy is ready only while it reaches the source, and the other nodes serve without that.
		if len(node.Roles) == 1 && node.HasRole(config.RoleProxy) {
			if !isListening(node.SQLAddress) {
				return fmt.Errorf("node %s does not listen at %s", node.Name, node.SQLAddress)
			}
			continue
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.Config.GetHTTPURL(&node)+"/readyz", nil)
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := probes.Do(request)
		if err != nil {
			return fmt.Errorf("node %s: %w", node.Name, err)
		}
		body, _ := io.ReadAll(io.LimitReader(response.Body, logTailBytes))
		_ = response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("node %s: /readyz returns %s: %s", node.Name, response.Status, strings.TrimSpace(string(body)))
		}
	}
	return nil
}
