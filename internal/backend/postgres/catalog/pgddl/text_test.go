package pgddl

import (
	"slices"
	"testing"
)

const exampleBody = `BEGIN -- DELETE FROM commented
	IF NEW.a IS DISTINCT FROM previous THEN RAISE 'cannot delete from quoted'; END IF;
	SELECT Util.Compute(1) INTO total FROM ONLY rates JOIN "Zones" USING (id);
	INSERT INTO log.audit (id) VALUES (nextval('numbers'));
	EXECUTE 'UPDATE counters SET n = n + 1'; END`

func TestBodyNamesAreClassifiedByContext(t *testing.T) {
	names := listBodyNames(exampleBody)
	relations := slices.DeleteFunc(slices.Clone(names), func(name bodyName) bool { return name.Catalog != "pg_class" })
	expected := []bodyName{{"pg_class", "", "only"}, {"pg_class", "", "rates"}, {"pg_class", "", "Zones"},
		{"pg_class", "log", "audit"}, {"pg_class", "", "numbers"}, {"pg_class", "", "counters"}}
	if !slices.Equal(relations, expected) || !slices.Contains(names, bodyName{"pg_proc", "util", "compute"}) {
		t.Fatalf("the names are %v, expected function util.compute and the relations %v", names, expected)
	}
}

func FuzzReadSQL(f *testing.F) {
	f.Add(exampleBody)
	f.Add(`EXECUTE ''''; )) ARRAY[("`)
	f.Fuzz(func(t *testing.T, text string) {
		if slices.ContainsFunc(listBodyNames(text), func(name bodyName) bool { return name.Name == "" }) {
			t.Fatalf("%q has an empty name", text)
		}
	})
}
