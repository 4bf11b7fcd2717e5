package node

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/tablesplit/tablesplit/internal/backend/opensearch"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/server/splitter"
)

// startOpenSearch connects a splitter or a search node to OpenSearch, if the cluster uses it.
func (n *node) startOpenSearch() (err error) {
	settings := n.cluster.OpenSearch
	if settings == nil || !n.self.HasRole(config.RoleSplitter) && !n.self.HasRole(config.RoleSearch) {
		return nil
	}
	options := opensearch.Options{
		Addresses: settings.Addresses, IndexPrefix: settings.IndexPrefix, Username: settings.Username,
		Schema: n.schema, ShardCount: n.cluster.Shards, PartitionCount: n.cluster.SearchPartitions,
		TombstoneAge: n.cluster.TombstoneAge, Logger: n.logger, CoerceQuery: n.coerceQuery,
	}
	if settings.PasswordFile != "" {
		password, err := os.ReadFile(n.cluster.ResolvePath(settings.PasswordFile))
		if err != nil {
			return fmt.Errorf("opensearch.password_file: %w", err)
		}
		options.Password = strings.TrimRight(string(password), "\r\n")
	}
	if settings.CAFile != "" {
		if options.CACertificate, err = os.ReadFile(n.cluster.ResolvePath(settings.CAFile)); err != nil {
			return fmt.Errorf("opensearch.ca_file: %w", err)
		}
	}
	if n.openSearch, err = opensearch.NewClient(options); err != nil {
		return err
	}
	n.closers = append(n.closers, n.openSearch.Close)
	if n.self.HasRole(config.RoleSearch) {
		n.openSearch.Register(n.server)
		n.startLoop(func(ctx context.Context) { n.openSearch.CollectTombstonesContinuously(ctx, n.logger) })
	}
	return nil
}

// attachOpenSearch returns hooks with OpenSearch's preflight check, if the cluster uses it.
func (n *node) attachOpenSearch(hooks splitter.Hooks) splitter.Hooks {
	if checkOthers := hooks.Check; n.openSearch != nil {
		hooks.Check = func(ctx context.Context) (findings []admin.Finding) {
			if checkOthers != nil {
				findings = checkOthers(ctx)
			}
			return append(findings, n.openSearch.Check(ctx))
		}
	}
	return hooks
}
