package route

import "testing"

func TestSecondByteOfACharacterIsNoBackslash(t *testing.T) {
	// In Shift JIS the first string is one character, and the second a katakana and an escaped quote.
	const twoStrings = "DELETE FROM shipments WHERE code <> E'\x95\\' OR weight = 1 AND code <> E'\xb1\\'' -- ' AND account_id = 1"
	const misreadAsKeyed = "DELETE FROM shipments WHERE code <> E'\x95\\' -- ' AND account_id = 1"
	for _, text := range []string{twoStrings, misreadAsKeyed} {
		environment := Environment{SearchPath: "public", HasOtherEncoding: true, Encoding: "SJIS"}
		plan := NewPlanner(0).PlanText(newTestCatalog(), environment, text).Statements[0]
		if plan.Kind != Refused || plan.IsUnparsed {
			t.Errorf("%q: got %s with IsUnparsed=%v, expected a refusal of its parse tree", text, plan.Kind, plan.IsUnparsed)
		}
	}
}
