package pgddl

import (
	"math/rand/v2"
	"strings"
	"testing"
)

var ordersRelocation = &relocation{
	movedNames:  []qualifiedName{{"public", "orders"}, {"public", "orders_id_seq"}, {"My App", "count"}},
	defaultPath: "'public'",
}

// In each fragment, <...> is a schema that has to be replaced.
var relocatedFragments = []string{
	"UPDATE <public>.orders SET note = 'public.orders';",
	`SELECT <"public">."orders".id, <PUBLIC>.Orders.id, other.orders, public."Orders", public.orders_old;`,
	`DECLARE stored <public>.orders%ROWTYPE; total int := <"My App">.count();`,
	"PERFORM nextval('<public>.orders_id_seq'), '<public>.orders'::regclass, 'public.orders'::text;",
	"EXECUTE format('UPDATE <public>.orders SET note = ''public.orders'' WHERE id = %L', 1);",
	`CREATE TRIGGER t AFTER INSERT ON <public>.orders EXECUTE FUNCTION <"My App">.count('public.orders');`,
	"-- it's public.orders\n",
	"/* public.orders */ SELECT orders.id FROM orders;",
}

func TestRelocationReplacesOnlyTheNamesOfMovedObjects(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var original, expected string
		for range 1 + random.IntN(4) {
			fragment := relocatedFragments[random.IntN(len(relocatedFragments))] + " "
			original += strings.NewReplacer("<", "", ">", "").Replace(fragment)
			for part := range strings.SplitSeq(fragment, "<") {
				if _, rest, isMoved := strings.Cut(part, ">"); isMoved {
					part = schemaPlaceholder + rest
				}
				expected += part
			}
		}
		if actual := ordersRelocation.rewriteSourceText(original); actual != expected {
			t.Fatalf("%s became %s, expected %s", original, actual, expected)
		}
	}
}

func FuzzRelocation(f *testing.F) {
	for _, fragment := range relocatedFragments {
		f.Add(strings.NewReplacer("<", "", ">", "").Replace(fragment))
	}
	f.Fuzz(func(t *testing.T, text string) {
		if unchanged := replaceSchemas(text, func(qualifiedName) bool { return false }); unchanged != text {
			t.Fatalf("%q became %q, although no name is moved", text, unchanged)
		}
		ordersRelocation.rewriteSourceText(text)
	})
}
