package pgroute

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"regexp"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
)

const maxCachedKeyCount = 4096

// canonicalPatterns maps the body of normalize_key, which names the key's type, to the texts that it returns unchanged.
var canonicalPatterns = map[string]*regexp.Regexp{
	"RETURN ((shard_key)::bigint)::text": regexp.MustCompile(`^(0|-?[1-9]\d*)$`),
	"RETURN ((shard_key)::uuid)::text":   regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`),
	paddedTextBody:                       regexp.MustCompile(`(^|[^ ])$`),
	textBody:                             regexp.MustCompile(``),
}

// textBody is also that of an enum.
const textBody, paddedTextBody = "RETURN shard_key", "RETURN ((shard_key)::bpchar)::text"

// formatShardKey returns the text of the value that shardKey has in SQL, which need not be what its String method returns.
func formatShardKey(shardKey any) (string, error) {
	value, err := driver.DefaultParameterConverter.ConvertValue(shardKey)
	switch value := value.(type) {
	case int64, string, bool:
		return fmt.Sprint(value), nil
	case time.Time:
		return value.Truncate(time.Microsecond).Format(time.RFC3339Nano), nil
	}
	return "", errors.Join(fmt.Errorf("pgroute: shardKey has type %T, expected a non-NULL integer, string, bool or time", shardKey), err)
}

// keyTexts knows the canonical text of shard keys, from which their shard is computed. Only the server defines that text,
// so a key has none here until the server has named its type or normalized it.
type keyTexts struct {
	mutex   sync.RWMutex
	hasType bool
	isText  bool
	// pattern is nil for a type that is not in canonicalPatterns.
	pattern *regexp.Regexp
	// normalized has the server's results for the texts that pattern does not match.
	normalized map[string]string
	types      *pgtype.Map
}

// format returns the text that pgx sends for shardKey, as far as the key's type is known. For a text or an enum that can
// be the result of a String method.
func (k *keyTexts) format(shardKey any) (string, error) {
	keyText, err := formatShardKey(shardKey)
	if _, isStringer := shardKey.(fmt.Stringer); err != nil || !isStringer {
		return keyText, err
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if !k.isText {
		return keyText, nil
	}
	if k.types == nil {
		k.types = pgtype.NewMap()
	}
	encoded, err := k.types.Encode(pgtype.TextOID, pgtype.TextFormatCode, shardKey, []byte{})
	return string(encoded), err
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
		k.hasType, k.isText, k.pattern = true, body == textBody || body == paddedTextBody, canonicalPatterns[body]
	}
	if k.normalized == nil || len(k.normalized) == maxCachedKeyCount {
		k.normalized = map[string]string{}
	}
	k.normalized[keyText] = canonical
	return nil
}
