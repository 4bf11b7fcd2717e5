package controller

import (
	"context"
	"log/slog"
	"os"
	"strconv"

	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

// VerifyRevisionFile keeps, outside the controller, the revision at which the last verify was voided or replaced.
// Running nodes show a restored controller that it has lost commands. After a stop of the whole cluster only this
// file can, and without it a verify that the lost commands had voided would count again (R13).
type VerifyRevisionFile struct {
	client *Client
	path   string
}

// OpenVerifyRevisionFile makes each heartbeat report the revision in path. Call it before the first one.
func (c *Client) OpenVerifyRevisionFile(path string) *VerifyRevisionFile {
	// A missing or damaged file reports nothing, and the other splitters have their own.
	data, _ := os.ReadFile(path)
	if revision, err := strconv.ParseUint(string(data), 10, 64); err == nil {
		c.verifyRevision = revision
	}
	return &VerifyRevisionFile{client: c, path: path}
}

// Run keeps the file current until ctx ends.
func (f *VerifyRevisionFile) Run(ctx context.Context, logger *slog.Logger) {
	for saved := new(State); ctx.Err() == nil; {
		state, changed := f.client.GetState()
		isChanged := state.Generation != saved.Generation || state.IsVerified() != saved.IsVerified()
		if isChanged {
			if err := fsutil.ReplaceFile(f.path, strconv.AppendUint(nil, state.Revision, 10), 0o600); err != nil {
				logger.Warn("could not save the revision of the last verify", "path", f.path, "error", err)
			} else {
				saved = state
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
