package conn

import (
	"time"
)

const ConnectTimeout = 5 * time.Second

// StalledClientTimeout ends the transaction of a paused process, which would otherwise keep its locks.
const StalledClientTimeout = "2s"

// statementSettings make every statement a nested loop over an index. A prepared statement keeps its plan,
// and that must stay good while a table grows from empty. They are not for the user's code: see UserSettings.
var statementSettings = map[string]string{
	"plan_cache_mode": "force_generic_plan", "enable_seqscan": "off", "enable_bitmapscan": "off", "enable_hashjoin": "off",
	"enable_mergejoin": "off", "enable_material": "off", "enable_memoize": "off", "enable_sort": "off", "jit": "off",
	"max_parallel_workers_per_gather": "0", "row_security": "off",
}

// sessionSettings are the other startup parameters of a store's sessions.
var sessionSettings = map[string]string{
	"client_encoding": "UTF8", "default_transaction_isolation": "read committed",
	"statement_timeout": "0", "lock_timeout": "2s", "idle_in_transaction_session_timeout": StalledClientTimeout,
	"client_min_messages": "warning", "standard_conforming_strings": "on", "tablesplit.writer": "on",
	"xmloption": "content", "array_nulls": "on",
}

// keepaliveSettings make the server close the connection of a lost host, and so release its locks, without any other
// process. Every session has them, also those of the proxy's clients. See meta/stalled.go.
var keepaliveSettings = map[string]string{"tcp_keepalives_idle": "5", "tcp_keepalives_interval": "1", "tcp_keepalives_count": "5"}

// conditionalSettings override the transaction_timeout that exists from version 17.
const conditionalSettings = `SELECT set_config('transaction_timeout', '0', false)
	WHERE current_setting('transaction_timeout', true) IS NOT NULL`
