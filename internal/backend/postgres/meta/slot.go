package meta

// HasUsableSlot is true if the store's log has a replication slot that would decode a change made now. A slot that is
// still being created has no confirmed_flush_lsn. A renewal has only its temporary slot for a moment.
const HasUsableSlot = `(SELECT numbering IS NOT NULL FROM {meta}.log_progress) AND EXISTS (
	SELECT FROM pg_replication_slots WHERE slot_name IN ({slot_name}, {slot_name} || '_new')
	AND wal_status <> 'lost' AND confirmed_flush_lsn IS NOT NULL)`
