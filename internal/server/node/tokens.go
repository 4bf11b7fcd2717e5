package node

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const tokenReloadInterval = 500 * time.Millisecond

// tokenWatcher follows the tokens file and the node's own token, so that both can be rotated live.
type tokenWatcher struct {
	cluster *config.Config
	logger  *slog.Logger
	tokens  atomic.Pointer[config.Tokens]
}

func newTokenWatcher(cluster *config.Config, logger *slog.Logger) (*tokenWatcher, error) {
	tokens, err := cluster.LoadTokens()
	watcher := &tokenWatcher{cluster: cluster, logger: logger}
	watcher.tokens.Store(tokens)
	return watcher, err
}

func (w *tokenWatcher) authenticate(secret string) (rpc.Identity, bool) {
	return w.tokens.Load().Authenticate(secret)
}

func (w *tokenWatcher) watch(ctx context.Context, server *rpc.Server, pool *rpc.Pool) {
	var lastErr error
	for wait.Sleep(ctx, tokenReloadInterval) {
		tokens, err := w.cluster.LoadTokens()
		if err != nil && lastErr == nil {
			w.logger.Error("the tokens file is invalid, so the previous tokens stay in force", "error", err)
		}
		if lastErr = err; err == nil && !slices.Equal(w.tokens.Swap(tokens).Tokens, tokens.Tokens) {
			w.logger.Info("reloaded the tokens", "token_count", len(tokens.Tokens))
			server.Reauthenticate()
		}
		if secret, err := w.cluster.ReadNodeToken(); err == nil {
			if identity, ok := w.authenticate(secret); ok && identity.Right == rpc.RightNode {
				pool.SetToken(secret)
			}
		}
	}
}
