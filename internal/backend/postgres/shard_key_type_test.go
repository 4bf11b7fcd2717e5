package postgres_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestSQLAndTheStreamsAgreeOnTheShardOfEachKeyType(t *testing.T) {
	t.Parallel()
	const times = "0044-03-15 12:00 BC,0001-12-31 BC,0001-01-01,infinity,-infinity,12345-06-07 08:09:10.5," +
		"2020-02-29 23:59:59.000001,2021-01-01 00:00:10,2022-03-04 05:06:07.120,2023-04-05,2024-05-06,2025-06-07"
	for keyType, values := range map[string]string{
		"date": times, "timestamp": times, "timestamptz": times, "boolean": "yes,no",
		"numeric(30)": "1,2.0,3,4,5,6,123456789012345678901234", "numeric(6, 2)": "1,1.5,-2,3,4,5,6,7",
		"cidr":    "10/8,10.1/16,10.2.3.4,::1,10.3/16,10.4/16",
		"macaddr": "08002B010203,08002B010204,08002B010205,08002B010206",
	} {
		t.Run(keyType, func(t *testing.T) {
			s := newSplit(t, "events", "key",
				fmt.Sprintf(`CREATE TABLE events (key %s, id int, given text, PRIMARY KEY (key, id));
				INSERT INTO events SELECT given::%[1]s, 1, given FROM string_to_table('%s', ',') given`, keyType,
					values)).start()
			s.handOff(true)
			for shard, table := range s.shards {
				s.assertQuery(table, fmt.Sprintf("SELECT count(*) FROM events WHERE %[1]s.compute_shard(%[1]s.normalize_key(given)) <> %d",
					s.getMetadata(), shard), "0")
				// The fence refuses a row that it takes for another shard's.
				s.exec(table, `SET LOCAL DateStyle = German; SET LOCAL TIME ZONE 'Asia/Kolkata';
					INSERT INTO events SELECT key, 2 FROM events`)
			}
			s.handOff(false)
			s.assertQuery(s.source, "SELECT count(*) FROM events", fmt.Sprint(2*len(strings.Split(values, ","))))
		})
	}
}
