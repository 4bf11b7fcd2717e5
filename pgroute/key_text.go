package pgroute

import (
	"context"
	"regexp"
	"sync"

	"github.com/jackc/pgx/v5"
)

const maxCachedKeyCount = 4096

// canonicalPatterns maps the body of normalize_key, which names the key's type, to the texts that it returns unchanged.
var canonicalPatterns = map[string]*regexp.Regexp{
	"RETURN ((shard_key)::bigint)::text": regexp.MustCompile(`^(0|-?[1-9]\d*)$`),
	"RETURN ((shard_key)::uuid)::text":   regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`),
	"RETURN ((shard_key)::bpchar)::text": regexp.MustCompile(`(^|[^ ])$`),
	"RETURN shard_key":                   regexp.MustCompile(``),
}

// keyTexts knows the canonical text of shard keys, from which their shard is computed. Only the server defines that text,
// so a key has none here until the server has named its type or normalized it.
type keyTexts struct {
	mutex   sync.RWMutex
	hasType bool
	// pattern is nil for a type that is not in canonicalPatterns.
	pattern *regexp.Regexp
	// normalized has the server's results for the texts that pattern does not match.
	normalized map[string]string
}

// findCanonical returns keyText and false if only the server knows the result.
func (k *keyTexts) findCanonical(keyText string) (string, bool) {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	if k.pattern != nil && k.pattern.MatchString(keyText) {
		return keyText, true
	}
	if canonical, isCached := k.normalized[keyText]; isCached {
		return canonical, true
	}
	return keyText, false
}

// record stores a result of normalize_key. The first call reads the key's type through tx.
func (k *keyTexts) record(ctx context.Context, tx pgx.Tx, metadata, keyText, canonical string) error {
	if known, isKnown := k.findCanonical(keyText); isKnown && known == canonical {
		return nil
	}
	k.mutex.RLock()
	hasType := k.hasType
	k.mutex.RUnlock()
	var body string
	if !hasType {
		const query = "SELECT coalesce(pg_get_function_sqlbody($1::text::regprocedure), '')"
		if err := tx.QueryRow(ctx, query, metadata+".normalize_key(text)").Scan(&body); err != nil {
			return err
		}
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if !hasType {
		k.hasType, k.pattern = true, canonicalPatterns[body]
	}
	if k.normalized == nil || len(k.normalized) == maxCachedKeyCount {
		k.normalized = map[string]string{}
	}
	k.normalized[keyText] = canonical
	return nil
}
