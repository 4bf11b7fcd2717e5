package opensearch

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// familyIDLength is the length of the part of record.Family that follows getFamilyPrefix.
const familyIDLength = 8

func (p *Partition) getFamilyPrefix() string {
	return p.client.options.IndexPrefix + "-" + strconv.Itoa(p.number) + "-"
}

// advanceGeneration prepares the generation of next, which follows current's.
// A new alias or index would hide that current was restored from a snapshot, so this looks for that first.
func (p *Partition) advanceGeneration(ctx context.Context, current, next *record) error {
	indexErr := p.checkIndex(ctx, current)
	if next.IndexGeneration != next.Generation {
		if indexErr != nil {
			return indexErr
		}
		return p.createGeneration(ctx, next)
	}
	if indexErr != nil {
		// The cursors may have gone back too, and the streams would then write old rows to the new index.
		next.state.ApplyRestart(change.NewRestart(false))
	}
	// A restored record repeats generations whose indexes may still exist. The restore has replaced the state's history.
	// The name is not random, so that concurrent and repeated attempts share one index.
	primary, err := p.client.fetchPrimaryStatus(ctx, p.client.getStateIndex())
	if err != nil {
		return err
	}
	hash := sha256.Sum256(fmt.Append(nil, current.Family, primary.Commit.UserData.History, next.codec.getMappings()))
	next.Family = p.getFamilyPrefix() + hex.EncodeToString(hash[:])[:familyIDLength]
	return p.createGeneration(ctx, next)
}

// createGeneration creates the alias of next, and its index if that is new. It precedes the record's commit,
// so an index that a record names is never created again, empty, after someone has deleted it.
func (p *Partition) createGeneration(ctx context.Context, next *record) error {
	if next.IndexGeneration == next.Generation {
		if err := p.client.createIndex(ctx, next.getIndex(), next.codec.getMappings()); err != nil {
			return err
		}
		primary, err := p.client.fetchPrimaryStatus(ctx, next.getIndex())
		if err != nil {
			return err
		}
		next.History = primary.Commit.UserData.History
	}
	return p.client.call(ctx, http.MethodPut, "/"+next.getIndex()+"/_alias/"+next.getAlias(), nil, nil)
}

// listIndexes returns the indexes that start with getFamilyPrefix by name, as the cluster manager knows them.
func (p *Partition) listIndexes(ctx context.Context) (indexes map[string]struct{ Aliases map[string]struct{} }, err error) {
	err = p.client.call(ctx, http.MethodGet, "/"+p.getFamilyPrefix()+"*/_alias", nil, &indexes)
	return indexes, err
}

// removeOldGenerations deletes the aliases and indexes before current's, which makes older writers fail.
func (p *Partition) removeOldGenerations(ctx context.Context, current *record) error {
	if alias := p.cleanAlias.Load(); alias != nil && *alias == current.getAlias() {
		return nil
	}
	indexes, err := p.listIndexes(ctx)
	if err != nil {
		return err
	}
	isOlder := func(name string, generation int) bool {
		number, err := strconv.Atoi(name[strings.LastIndexByte(name, '-')+1:])
		return err == nil && number < generation
	}
	var paths []string
	for index := range indexes {
		// An index with more parts belongs to a longer index_prefix.
		isOwn := strings.Count(strings.TrimPrefix(index, p.getFamilyPrefix()), "-") == 1 &&
			strings.LastIndexByte(index, '-') == len(p.getFamilyPrefix())+familyIDLength
		if isOwn && index != current.getIndex() && isOlder(index, current.Generation) {
			paths = append(paths, "/"+index)
		}
	}
	for alias := range indexes[current.getIndex()].Aliases {
		if strings.HasPrefix(alias, current.getIndex()+"-write-") && isOlder(alias, current.Generation) {
			paths = append(paths, "/"+current.getIndex()+"/_alias/"+alias)
		}
	}
	for _, path := range paths {
		if err := p.client.call(ctx, http.MethodDelete, path, nil, nil); err != nil && !hasStatus(err, http.StatusNotFound) {
			return err
		}
	}
	p.cleanAlias.Store(new(current.getAlias()))
	return nil
}
