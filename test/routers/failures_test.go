package routers

import (
	"context"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestRoutersReportRollbacksAndLeaveASilentSource(t *testing.T) {
	cluster, executable := startCluster(t, 1)
	for _, commandLine := range []string{"start", "wait --until ready", "cutover"} {
		arguments := append(strings.Fields(commandLine), "--config", cluster.Config.Path)
		if output, err := exec.CommandContext(t.Context(), executable, arguments...).CombinedOutput(); err != nil {
			t.Fatalf("`%s` returned %v\n%s", commandLine, err, output)
		}
	}
	// The kernel accepts the connections, and nothing responds.
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	silentURL := "postgresql://application@" + listener.Addr().String() + "/source"
	shardURL := must(cluster.Config.ResolveURL(cluster.Config.PostgreSQL.Shards[0]))
	for interpreter, program := range map[string]string{"/usr/bin/python3": "testdata/failures.py", "node": "testdata/failures.mjs"} {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		if output, err := exec.CommandContext(ctx, interpreter, program, silentURL, shardURL).CombinedOutput(); err != nil {
			t.Errorf("%s returned %v\n%s", program, err, output)
		}
		cancel()
	}
}
