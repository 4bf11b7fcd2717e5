package config

import (
	"strings"
	"testing"
)

func TestURLWithAnySpellingOfAPasswordIsRefused(t *testing.T) {
	for _, query := range []string{"password=a", "password=a;b", "sslmode=disable&password=a%b", "sslpassword=a;b", "p%61ssword=a"} {
		cluster := Config{CombinedCopies: []CombinedCopy{{Name: "reports", Database: Database{URL: "postgresql://user@localhost/db?" + query}}}}
		if err := cluster.validatePostgreSQL(); err == nil || !strings.Contains(err.Error(), "must not contain") {
			t.Errorf("the query %q gives error %v, expected a refusal of the password", query, err)
		}
	}
}
