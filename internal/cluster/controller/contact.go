package controller

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// outageTimeout is the time without an answer from the controller after which its LagStarts count as outdated.
const outageTimeout = nodeTimeout + lagResolution

// ContactFile keeps a node's last contact with the controller as a file's modification time. Nobody measures the lag
// while the controller is down, so after a restart of every node only this file shows when the streams stopped.
type ContactFile struct {
	client *Client
	path   string
}

// OpenContactFile takes the time of the last contact from path, if that exists. Call it before the first heartbeat.
func (c *Client) OpenContactFile(path string) *ContactFile {
	if info, err := os.Stat(path); err == nil && info.ModTime().Before(c.lastContactTime) {
		c.lastContactTime = info.ModTime()
	}
	return &ContactFile{client: c, path: path}
}

// Run keeps the file current until ctx ends. It does not sync: an older time only overstates the lag.
func (f *ContactFile) Run(ctx context.Context, logger *slog.Logger) {
	for hasFailed := false; wait.Sleep(ctx, lagResolution); {
		if state, _ := f.client.GetState(); state.Revision == 0 {
			continue
		}
		err := f.saveTime(f.client.getLastContactTime())
		if err != nil && !hasFailed {
			logger.Warn("could not save the time of the last contact with the controller", "path", f.path, "error", err)
		}
		hasFailed = err != nil
	}
}

func (f *ContactFile) saveTime(contactTime time.Time) error {
	err := os.Chtimes(f.path, contactTime, contactTime)
	if !os.IsNotExist(err) {
		return err
	}
	return os.WriteFile(f.path, nil, 0o600)
}

func (c *Client) getLastContactTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastContactTime
}

// recordOutage makes every sink lag from the leader's own last contact with the controller, if that is outdated.
// It precedes the answers to heartbeats, from which the nodes conclude that LagStarts is current.
func (s *Service) recordOutage(ctx context.Context) error {
	_, machine, err := s.findLeader()
	if err != nil {
		return err
	}
	current, _ := machine.getImage()
	state, contactTime := current.State, s.client.getLastContactTime()
	if time.Since(contactTime) <= outageTimeout || !state.IsStarted {
		return nil
	}
	if start, isLagging := state.LagStarts[routing.AllSinks]; isLagging && !start.After(contactTime) {
		return nil
	}
	next := LagStarts{}
	maps.Copy(next, state.LagStarts)
	next[routing.AllSinks] = contactTime.UTC()
	return s.Submit(ctx, Command{SetLagStarts: &next})
}
