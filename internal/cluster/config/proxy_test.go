package config

import (
	"strings"
	"testing"
)

func generateHostCluster(t *testing.T, databases *PostgreSQL) *Config {
	nodes := must(LayOutHostNodes([]Host{{Name: "db1"}, {Name: "db2"}, {Name: "db3"}}, HostLayout{DefaultBasePort, "data"}))
	return must(Generate(GenerateOptions{Directory: t.TempDir(), Shards: 2, TLS: true, Nodes: nodes, PostgreSQL: databases}))
}

func TestOnlyPostgreSQLClusterHasProxies(t *testing.T) {
	if proxies := generateHostCluster(t, nil).ListNodes(RoleProxy); len(proxies) > 0 {
		t.Errorf("a built-in cluster has the proxies %v", proxies)
	}
	databases := NewPostgreSQL(Database{URL: "postgresql://db/source"}, []string{"postgresql://db/shards"}, 2)
	path := generateHostCluster(t, databases).Path
	proxies := must(Load(path)).ListNodes(RoleProxy)
	if len(proxies) != 3 || proxies[0].SQLAddress != "db1:7414" || proxies[0].GetSQLListenAddress() != ":7414" {
		t.Fatalf("got the proxies %v", proxies)
	}
	for expected, change := range map[string]func(*Config){
		"pool_size":        func(c *Config) { c.Proxy.PoolSize = -1 },
		"sql_address":      func(c *Config) { must(c.FindNode("db1-proxy")).SQLAddress = "" },
		"only to the role": func(c *Config) { must(c.FindNode("db1-gateway")).SQLAddress = "db1:5432" },
	} {
		cluster := must(Load(path))
		change(cluster)
		if err := cluster.validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got the error %v, expected one with %q", err, expected)
		}
	}
}
