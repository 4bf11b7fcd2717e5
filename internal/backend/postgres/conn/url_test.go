package conn

import (
	"testing"
)

func TestRemoteServersNeedVerifiedTLS(t *testing.T) {
	t.Setenv("PGSSLMODE", "")
	for address, isVerified := range map[string]bool{
		"postgresql://user@db.invalid/freight":                    true,
		"postgresql://user@db.invalid/freight?connect_timeout=3":  true,
		"postgresql://user@127.0.0.1:5432,db.invalid:5432/source": true,
		"postgresql://user@db.invalid/freight?sslmode=disable":    false,
		"postgresql://user@127.0.0.1/freight":                     false,
		"postgresql:///freight?host=/run/postgresql":              false,
	} {
		config, err := ParseURL(address)
		if err != nil {
			t.Fatal(err)
		}
		actual := config.ConnConfig.TLSConfig != nil && !config.ConnConfig.TLSConfig.InsecureSkipVerify
		for _, fallback := range config.ConnConfig.Fallbacks {
			actual = actual && fallback.TLSConfig != nil && !fallback.TLSConfig.InsecureSkipVerify
		}
		if actual != isVerified {
			t.Errorf("%s: verifies the certificate = %t, expected %t", address, actual, isVerified)
		}
	}
}
