#!/bin/sh
# Shows the HTTP API on the default shipments table.
#
#   tablesplit cluster up --dir DIR      # prints the URL
#   examples/curl/rows.sh URL DIR/admin.token
set -eu
url=${1:?usage: rows.sh URL TOKEN_FILE}
token=$(cat "${2:?usage: rows.sh URL TOKEN_FILE}")

# Usage: send_request METHOD PATH [CURL_OPTION...]. The token goes through stdin, so that it is not in the process list.
send_request() {
  method=$1 path=$2
  shift 2
  printf 'Authorization: Bearer %s\n' "$token" | curl --silent --show-error --fail-with-body --header @- --request "$method" "$@" "$url$path"
}

echo "Insert a row. With an idempotency key, repeating the request is safe:"
idempotency_key="example-$$-$(date +%s)"
for _ in 1 2; do
  result=$(send_request PUT /v1/rows/1002/7 --header "Idempotency-Key: $idempotency_key" \
    --data '{"status": "booked", "description": "one pallet", "weight_grams": 120000, "created_at": "2024-03-14T10:00:00Z"}')
  echo "$result"
done

echo "Update one column, if the row is unchanged:"
etag=$(echo "$result" | cut -d '"' -f 4)
send_request PATCH /v1/rows/1002/7 --header "If-Match: \"$etag\"" --data '{"status": "held"}'

echo "Read it from the write side:"
send_request GET /v1/rows/1002/7

echo "Find the shard and write side of account 7:"
send_request GET /v1/route/7

echo "Search. The index fills after 'tablesplit start', and follows writes with a short lag:"
send_request POST /v1/search --data '{"filter": {"account_id": 7, "description": {"match": "pallet"}}, "sort": "-created_at", "facets": ["status"]}'

echo "Delete the row:"
send_request DELETE /v1/rows/1002/7
