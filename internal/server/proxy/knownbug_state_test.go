package proxy

import (
	"testing"
	"time"
)

// Each of these tests asserts the wrong answer, and so fails once its bug is fixed.

func TestKnownBugCustomSettingOfAnotherSessionIsEmptyInsteadOfAbsent(t *testing.T) {
	f := newFixture(t)
	const isAbsent = "SELECT current_setting('app.tenant', true) IS NULL"
	f.exec(f.connect(), "SET app.tenant = 7")
	f.requireValue(f.connectDirectly(), isAbsent, "t")
	f.requireValue(f.connect(), isAbsent, "f")
}

func TestKnownBugSettingAppendedToDynamicCommandIsLost(t *testing.T) {
	f := newFixture(t)
	const hiddenChange = "DO $$ BEGIN EXECUTE 'NOTIFY unused; ' || reverse('7 = tnanet.ppa TES'); END $$"
	direct, first, second := f.connectDirectly(), f.connect(), f.connect()
	f.exec(direct, hiddenChange)
	f.requireValue(direct, currentTenant, "7")
	f.exec(first, hiddenChange)
	f.exec(second, "SELECT 1")
	f.requireValue(first, currentTenant, "")
}

func TestKnownBugStatementThatIsPreparedAgainHasAnotherNow(t *testing.T) {
	f := newFixture(t)
	connection := f.connect()
	var first, second time.Time
	const query = "SELECT 'now'::timestamptz"
	f.requireNoError(connection.QueryRow(f.ctx, query).Scan(&first))
	// Other startup parameters replace the connection.
	f.exec(f.connect("work_mem=5MB"), "SELECT 1")
	f.requireNoError(connection.QueryRow(f.ctx, query).Scan(&second))
	if second.Equal(first) {
		t.Fatalf("the statement has kept the time of its Parse, %s", first)
	}
}
