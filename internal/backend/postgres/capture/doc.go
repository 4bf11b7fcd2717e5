// Package capture turns a replication slot's pgoutput messages into the pages of a change log.
package capture
