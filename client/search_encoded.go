package client

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/query"
)

// EncodedSearchResult is a search result whose hits and facet values are in the Schema's encoding.
type EncodedSearchResult = query.Result

// SearchEncoded runs the query in a body of POST /v1/search, and leaves the result encoded.
func (c *Client) SearchEncoded(ctx context.Context, body []byte) (*EncodedSearchResult, error) {
	parsed, err := query.Parse(c.schema, body)
	if err != nil {
		return nil, classifyReadError(ctx, err)
	}
	ctx, cancel := c.limitDuration(ctx)
	defer cancel()
	found, err := query.Search(ctx, c.router, c.schema, parsed)
	if err != nil {
		return nil, classifyReadError(ctx, err)
	}
	return found, nil
}
