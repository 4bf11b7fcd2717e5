package lifecycle

import "maps"

// Database identifies the PostgreSQL database that holds a store. The zero value means that it is unknown.
type Database struct {
	// ID has the server's system identifier, the database's OID and the metadata schema. A standby has its primary's.
	ID string `json:"id,omitempty"`
	// Generation rises each time that the store moves to another database.
	Generation int64 `json:"generation,omitempty"`
	// Address has the hosts and the database's name, and no credentials.
	Address string `json:"address,omitempty"`
}

// Supersedes reports whether a record d overrules other. Of two databases in one generation, the recorded one wins.
func (d Database) Supersedes(other Database) bool {
	return d.Generation > other.Generation || d.Generation == other.Generation && d.ID != other.ID
}

// StoreRecord is what the controller keeps about a PostgreSQL store, because a restore of that store would lose it.
type StoreRecord struct {
	Database Database `json:"database"`
	// Sequences has, by column, a value that the column's sequence has reached. The map is immutable.
	Sequences map[string]int64 `json:"sequences,omitempty"`
}

// Merge returns r with the parts of next that are not older.
func (r StoreRecord) Merge(next StoreRecord) StoreRecord {
	if !r.Database.Supersedes(next.Database) {
		r.Database = next.Database
	}
	sequences := map[string]int64{}
	maps.Copy(sequences, r.Sequences)
	for columnName, value := range next.Sequences {
		sequences[columnName] = max(sequences[columnName], value)
	}
	r.Sequences = sequences
	return r
}
