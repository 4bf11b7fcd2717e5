package pgtable

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func checkQuotedParts(first, second string) (parts []string, isEqual bool) {
	quote := func(text string) string { return `"` + elementEscaper.Replace(text) + `"` }
	parts = splitLiteral(quote(first)+","+quote(second), ",", false)
	return parts, slices.Equal(parts, []string{first, second})
}

func TestSplitLiteralReversesQuoting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringOf(rapid.RuneFrom([]rune(`a ,"\{}()é`)))
		if parts, isEqual := checkQuotedParts(text.Draw(t, "first"), text.Draw(t, "second")); !isEqual {
			t.Fatalf("the parts are %q, expected the two texts", parts)
		}
	})
}

func TestSelectParts(t *testing.T) {
	for _, test := range []struct {
		literal  string
		step     int
		expected string
	}{
		{`[0:1][1:1]={{1.5 },{"a "}}`, elementStep, "1.5|a "},
		{`{[1,2), ("3 ",]}`, boundStep, "1|2|3 "},
		{` (,"a""b",c ) `, 1, `a"b`},
		{`(,"a""b",c )`, 2, "c "},
		{`(1)`, 1, ""},
	} {
		if actual := strings.Join(selectParts(test.literal, test.step), "|"); actual != test.expected {
			t.Errorf("step %d of %s has parts %q, expected %q", test.step, test.literal, actual, test.expected)
		}
	}
}

func FuzzSelectParts(f *testing.F) {
	f.Add(`{"a\"b",(1,2)}`, `\`)
	f.Fuzz(func(t *testing.T, first, second string) {
		for step := boundStep; step <= 1; step++ {
			selectParts(first, step)
		}
		if parts, isEqual := checkQuotedParts(first, second); !isEqual {
			t.Fatalf("the parts are %q, expected %q and %q", parts, first, second)
		}
	})
}
