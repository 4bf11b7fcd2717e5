package operator

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestImportPostponesAShuffledChainWithoutBisectingIt(t *testing.T) {
	const rowCount, maxAttemptsPerRow = 30000, 4
	s, source, _ := startSessionOnPostgreSQL(t)
	// A sequence also counts the rows of rejected batches.
	source.runSQL(`TRUNCATE shipments; CREATE SEQUENCE attempts;
		ALTER TABLE shipments ADD CHECK (nextval('public.attempts') > 0), ADD UNIQUE (tracking_number),
			ADD FOREIGN KEY (account_id, weight_grams) REFERENCES shipments (account_id, shipment_id)`)
	chain, order := map[int]string{}, rand.New(rand.NewPCG(1, 1)).Perm(rowCount)
	for i := 1; i < len(order); i++ {
		chain[2+order[i]] = fmt.Sprintf("1,,%d", 2+order[i-1])
	}
	s.runCommands("import " + s.writeLinkedRows(rowCount+1, chain, ""))
	source.assertValue("SELECT count(*) FROM shipments", fmt.Sprint(rowCount))
	source.assertValue(fmt.Sprintf("SELECT greatest(last_value, %d) FROM attempts", rowCount*maxAttemptsPerRow), fmt.Sprint(rowCount*maxAttemptsPerRow))

	// Line 3 references a row that the table has, so it keeps its unique value although line 2, with that key, is postponed.
	source.runSQL("TRUNCATE shipments; INSERT INTO shipments (shipment_id, account_id) VALUES (2, 1)")
	s.run(1, "bad rows skipped: 2", "import --skip-bad-rows "+s.writeLinkedRows(5, map[int]string{2: "1,,99", 3: "1,same,2", 4: "1,same,"}, ""))
	source.assertValue("SELECT shipment_id FROM shipments WHERE tracking_number = 'same'", "3")
}
