package meta

// HasUsableSlot is true if the store's log has a position in a replication slot that would decode a change made now.
// A slot that is still being created has no confirmed_flush_lsn. A renewal has only its temporary slot for a moment.
const HasUsableSlot = `EXISTS (SELECT FROM {meta}.log_progress own, pg_replication_slots
	WHERE own.numbering IS NOT NULL AND slot_name IN ({slot_name}, {slot_name} || '_new')
	AND wal_status <> 'lost' AND confirmed_flush_lsn <= own.start_lsn)`

// BuildSlotName returns an expression for the name of the slot with a prefix, which is an expression too.
// A slot's name is unique in its server. The database's OID is not stored, because a restored dump has another.
func BuildSlotName(prefix string) string {
	return "(" + prefix + " || '_' || (SELECT oid FROM pg_database WHERE datname = current_database()))"
}
