package config

import (
	"net/url"
	"os"
	"path/filepath"
	"testing"
)

func TestRelativeTLSFileOfAURLStartsAtTheConfigurationDirectory(t *testing.T) {
	cluster := &Config{Path: filepath.Join(t.TempDir(), FileName)}
	expected := cluster.ResolvePath("my ca.pem")
	if err := os.WriteFile(expected, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	resolved := must(cluster.ResolveURL(Database{URL: "postgresql://app@localhost/db?sslrootcert=my%20ca.pem&sslkey=elsewhere.key"}))
	if query := must(url.Parse(resolved)).Query(); query.Get("sslrootcert") != expected || query.Get("sslkey") != "elsewhere.key" {
		t.Fatalf("ResolveURL returned %s, expected sslrootcert=%s and an unchanged sslkey", resolved, expected)
	}
}
