//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

// cluster is a local cluster whose nodes are children of this process.
type cluster struct {
	directory, token string
	// executable runs the operator's commands.
	executable string
	nodes      []*node
}

type node struct {
	name, url, executable  string
	dataDirectory, logPath string
	process                *os.Process
	exited                 chan struct{}
	isStopping             atomic.Bool
}

// startCluster starts nodes with small caches, and logs that hold a few seconds of writes.
func startCluster(schema string) *cluster {
	c := &cluster{directory: must(os.MkdirTemp("", "runbook-")), executable: *executable}
	log.Print("the cluster is in ", c.directory)
	root := filepath.Join(c.directory, "cluster")
	must(c.runCommand(fmt.Sprintf("cluster up --dir %s --shards %d --shard-nodes 4 --schema %s",
		root, shardCount, c.writeSchema(schema))))
	must(c.runCommand("cluster down --dir " + root))
	requireNoError(os.RemoveAll(filepath.Join(root, "data")))
	c.executable = cmp.Or(*oldExecutable, *executable)
	c.token = strings.TrimSpace(string(must(os.ReadFile(filepath.Join(root, "admin.token")))))

	configPath := filepath.Join(root, "cluster.yaml")
	config := regexp.MustCompile(`(?m)^(memory|tombstone_age|log_limit|spool_limit):.*\n`).
		ReplaceAllString(string(must(os.ReadFile(configPath))), "")
	// With its own loopback address, a stopped node cannot lose its ports to another cluster.
	pid := os.Getpid()
	config = strings.ReplaceAll(config, "127.0.0.1", fmt.Sprintf("127.%d.%d.%d", 1+pid>>16, pid>>8&255, pid&255))
	config += "memory: 256MiB\ntombstone_age: 2s\nlog_limit: 1MiB\nspool_limit: 1MiB\n"
	requireNoError(os.WriteFile(configPath, []byte(config), 0o600))
	requireNoError(os.Setenv("TABLESPLIT_CONFIG", configPath))
	nodePattern := regexp.MustCompile(`(?s)name: (\w+-\d)\n.*?http_address: (\S+)`)
	for _, match := range nodePattern.FindAllStringSubmatch(config, -1) {
		c.nodes = append(c.nodes, &node{
			name: match[1], url: "http://" + match[2], executable: c.executable,
			dataDirectory: filepath.Join(root, "data", match[1]), logPath: filepath.Join(c.directory, match[1]+".log"),
		})
	}
	startNodes(c.nodes...)
	c.waitForNodes(c.nodes...)
	return c
}

func (c *cluster) writeSchema(schema string) (path string) {
	path = filepath.Join(c.directory, "schema.yaml")
	requireNoError(os.WriteFile(path, []byte(schema), 0o600))
	return path
}

func (c *cluster) listNodes(role string) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !strings.HasPrefix(n.name, role) })
}

// runCommand returns the standard output of one tablesplit command.
func (c *cluster) runCommand(arguments string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, c.executable, strings.Fields(arguments)...)
	command.Stderr, command.SysProcAttr = &stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	log.Print("tablesplit ", arguments)
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %.1000s %s", arguments, err, output, stderr.Bytes()[max(stderr.Len()-600, 0):])
		log.Print(err)
	}
	if regexp.MustCompile(`"(difference|repaired)_count": *[1-9]`).Match(output) {
		log.Fatalf("FAIL: %s found differences: %.2000s", arguments, output)
	}
	return output, err
}

// repeatCommand repeats a command that a fault may interrupt, as the runbook advises.
func (c *cluster) repeatCommand(arguments string) (output []byte) {
	waitUntil(func() (err error) {
		output, err = c.runCommand(arguments)
		return err
	})
	return output
}

func (c *cluster) waitForNodes(nodes ...*node) {
	for _, n := range nodes {
		probe := newAPI(n.url, c.token)
		waitUntil(func() error {
			if r := probe.sendRequest(request{method: http.MethodGet, path: "/readyz"}); r.status != http.StatusOK {
				return fmt.Errorf("/readyz of %s returned %d %s", n.name, r.status, r.body)
			}
			return nil
		})
		probe.http.CloseIdleConnections()
	}
}

func startNodes(nodes ...*node) {
	for _, n := range nodes {
		log.Print("start ", n.name)
		output := must(os.OpenFile(n.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
		command := exec.Command(n.executable, "node", "--name", n.name)
		command.Stderr, command.SysProcAttr = output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		requireNoError(command.Start())
		requireNoError(output.Close())
		n.process, n.exited = command.Process, make(chan struct{})
		n.isStopping.Store(false)
		go func() {
			if err := command.Wait(); !n.isStopping.Load() {
				log.Fatalf("FAIL: %s exited by itself: %v", n.name, err)
			}
			close(n.exited)
		}()
	}
}

func stopNodes(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		log.Printf("%s is %s", n.name, signal)
		n.isStopping.Store(true)
		requireNoError(n.process.Signal(signal))
	}
	for _, n := range nodes {
		<-n.exited
	}
}

func killNodes(nodes ...*node) { stopNodes(syscall.SIGKILL, nodes...) }

func wipeNodes(nodes ...*node) {
	killNodes(nodes...)
	for _, n := range nodes {
		log.Print("wipe ", n.name)
		requireNoError(os.RemoveAll(n.dataDirectory))
	}
}
