// Package conn has the connections to PostgreSQL: pools, failover between hosts, and the classes of errors.
package conn
