package opensearch

import (
	"context"
	"net/http"
)

// pageLength is the most documents per request of a scan. OpenSearch's default limit is 10,000.
const pageLength = 2000

// A scan starts with firstPageLength documents, and then aims for pageBytes of row text, so that a page of large
// rows arrives within attemptTimeout.
const firstPageLength, pageBytes = 50, 2 << 20

// computePageLength returns the length of the page that follows page.
func computePageLength(page []*document) int {
	byteCount := 1
	for _, stored := range page {
		byteCount += len(stored.Key)
		for _, text := range stored.Row {
			byteCount += len(text)
		}
	}
	return min(max(1, pageBytes*len(page)/byteCount), pageLength)
}

// A document above largeDocumentBytes has its size in byteCountField, because a search cannot be limited by bytes.
const byteCountField, largeDocumentBytes = "byte_count", 8 << 10

// addByteCountMapping adds byteCountField to an index, which gets it with its first large document.
func (c *Client) addByteCountMapping(ctx context.Context, target *record) error {
	mapping := object{"properties": object{byteCountField: object{"type": "long"}}}
	return c.call(ctx, http.MethodPut, "/"+target.getIndex()+"/_mapping", mapping, nil)
}

// newPageRequest returns the search for length documents after afterKey, or from the first if that is "".
func newPageRequest(filter object, afterKey string, length int) object {
	request := object{"query": filter, "sort": []string{keyField}, "size": length, "track_total_hits": false}
	if afterKey != "" {
		request["search_after"] = []string{afterKey}
	}
	return request
}

// findPageEnd returns the key at which the large documents that match filter reach pageBytes, or "" if they do not.
// It reads no document's source.
func (v view) findPageEnd(ctx context.Context, filter object, afterKey string) (string, error) {
	request := newPageRequest(matchAll(filter, matchRange(byteCountField, "gt", 0)), afterKey, pageBytes/largeDocumentBytes)
	request["stored_fields"], request["docvalue_fields"] = "_none_", []string{keyField, byteCountField}
	response, err := v.send(ctx, request)
	if err != nil {
		return "", err
	}
	byteCount := 0
	for _, found := range response.Hits.Hits {
		if byteCount += found.Fields.ByteCount[0]; byteCount >= pageBytes {
			return found.Fields.Key[0], nil
		}
	}
	return "", nil
}

// readPage returns up to length documents that match filter, in key order. The next page starts after lastKey, and
// there is none if that is "".
func (v view) readPage(ctx context.Context, filter object, afterKey string, length int) (page []*document, lastKey string, err error) {
	if lastKey, err = v.findPageEnd(ctx, filter, afterKey); err != nil {
		return nil, "", err
	}
	if lastKey != "" {
		filter = matchAll(filter, matchRange(keyField, "lte", lastKey))
	}
	response, err := v.search(ctx, newPageRequest(filter, afterKey, length))
	if err != nil {
		return nil, "", err
	}
	for i := range response.Hits.Hits {
		page = append(page, &response.Hits.Hits[i].Source)
	}
	if len(page) == length {
		lastKey = page[length-1].Key
	}
	return page, lastKey, nil
}
