package opensearch

import (
	"context"
	"net/http"
	"strconv"
	"strings"
)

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

// listIndexes returns the indexes of current's family by name, as the cluster manager knows them.
func (p *Partition) listIndexes(ctx context.Context, current *record) (indexes map[string]struct{ Aliases map[string]struct{} }, err error) {
	err = p.client.call(ctx, http.MethodGet, "/"+current.Family+"-*/_alias", nil, &indexes)
	return indexes, err
}

// removeOldGenerations deletes the aliases and indexes before current's, which makes older writers fail.
func (p *Partition) removeOldGenerations(ctx context.Context, current *record) error {
	if alias := p.cleanAlias.Load(); alias != nil && *alias == current.getAlias() {
		return nil
	}
	indexes, err := p.listIndexes(ctx, current)
	if err != nil {
		return err
	}
	isOlder := func(name string, generation int) bool {
		number, err := strconv.Atoi(name[strings.LastIndexByte(name, '-')+1:])
		return err == nil && number < generation
	}
	var paths []string
	for index := range indexes {
		if isOlder(index, current.IndexGeneration) {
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
