// Package stats samples a store's sizes, rates and problems for status.
package stats
