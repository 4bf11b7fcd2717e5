package httpcheck

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

const commandTimeout = 4 * time.Minute

// cluster is a local cluster that is operated through the command line, as the README does it.
type cluster struct {
	t                     *testing.T
	executable, directory string
}

// node is an entry of nodes.json.
type node struct {
	Name          string
	Roles         []string
	PID           int
	DataDirectory string `json:"data_directory"`
	HTTPURL       string `json:"http_url"`
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startCluster starts a cluster with the smallest row cache and tombstones that are collected during the run.
func startCluster(t *testing.T, executable, store string) *cluster {
	// PostgreSQL's user must be able to reach the directory, which t.TempDir does not allow.
	directory, err := os.MkdirTemp("", "httpcheck-")
	requireNoError(t, err)
	requireNoError(t, os.Chmod(directory, 0o755))
	c := &cluster{t: t, executable: executable, directory: filepath.Join(directory, "cluster")}
	t.Cleanup(func() {
		if err := c.run("cluster", "down", "--dir", c.directory); err != nil || t.Failed() {
			t.Errorf("the cluster's files are kept in %s; cluster down returned %v", c.directory, err)
			return
		}
		requireNoError(t, os.RemoveAll(directory))
	})
	schemaPath := filepath.Join(directory, "schema.yaml")
	requireNoError(t, os.WriteFile(schemaPath, []byte(schemaText), 0o644))
	requireNoError(t, c.run("cluster", "up", "--dir", c.directory, "--shards", "4", "--schema", schemaPath, "--store", store))
	requireNoError(t, c.run("cluster", "down", "--dir", c.directory))
	config := regexp.MustCompile(`(?m)^(memory|tombstone_age):.*\n`).ReplaceAllString(c.readFile("cluster.yaml"), "")
	requireNoError(t, os.WriteFile(filepath.Join(c.directory, "cluster.yaml"), []byte("memory: 256MiB\ntombstone_age: 5s\n"+config), 0o644))
	requireNoError(t, c.run("cluster", "up", "--dir", c.directory))
	return c
}

func (c *cluster) readFile(name string) string {
	data, err := os.ReadFile(filepath.Join(c.directory, name))
	if err != nil {
		c.t.Error(err)
	}
	return string(data)
}

func (c *cluster) run(arguments ...string) error {
	command := exec.Command(c.executable, arguments...)
	command.Env = append(os.Environ(), "TABLESPLIT_CONFIG="+filepath.Join(c.directory, "cluster.yaml"))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("tablesplit %s: %w: %s", strings.Join(arguments, " "), err, output[max(len(output)-1000, 0):])
	}
	return nil
}

// runUntilSuccess repeats a command that a fault may interrupt.
func (c *cluster) runUntilSuccess(command string) {
	for deadline := time.Now().Add(commandTimeout); ; time.Sleep(200 * time.Millisecond) {
		err := c.run(strings.Fields(command)...)
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatal(err)
		}
	}
}

func (c *cluster) listNodes() (nodes []node) {
	if err := json.Unmarshal([]byte(c.readFile("nodes.json")), &nodes); err != nil {
		c.t.Error(err)
	}
	return nodes
}

// injectFaults pauses, kills or wipes one node at a time until stop is closed, and returns the number of faults.
func (c *cluster) injectFaults(random *rand.Rand, stop <-chan struct{}) (faultCount int) {
	// A role loses one disk at most. A PostgreSQL server has no replica, and loses none.
	wipedRoles := map[string]bool{"postgresql-source": true, "postgresql-shard": true}
	for ; !c.t.Failed(); faultCount++ {
		select {
		case <-stop:
			return faultCount
		case <-time.After(time.Duration(500+random.IntN(2000)) * time.Millisecond):
		}
		nodes := slices.DeleteFunc(c.listNodes(), func(n node) bool { return n.PID == 0 })
		target, action, duration := nodes[random.IntN(len(nodes))], random.IntN(5), time.Duration(200+random.IntN(2500))*time.Millisecond
		var err error
		if action < 2 {
			err = syscall.Kill(target.PID, syscall.SIGSTOP)
			time.Sleep(duration)
			_ = syscall.Kill(target.PID, syscall.SIGCONT)
		} else if err = syscall.Kill(target.PID, syscall.SIGKILL); err == nil {
			if time.Sleep(duration); action == 4 && !wipedRoles[target.Roles[0]] {
				wipedRoles[target.Roles[0]], err = true, os.RemoveAll(target.DataDirectory)
			}
			if err == nil {
				err = c.run("cluster", "up", "--dir", c.directory)
			}
		}
		if err != nil {
			c.t.Errorf("fault %d on %s: %v", faultCount, target.Name, err)
		}
	}
	return faultCount
}
