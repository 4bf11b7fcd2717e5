package rpc

import (
	"context"
	"encoding/json"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// ServeJSON adapts a function of JSON messages to Handle. It suits methods that are not on the path of a row.
func ServeJSON[In, Out any](serve func(ctx context.Context, principal string, input In) (Out, error)) func(context.Context, Request) ([]byte, error) {
	return func(ctx context.Context, request Request) ([]byte, error) {
		var input In
		if err := json.Unmarshal(request.Body, &input); err != nil {
			return nil, failure.New(failure.Invalid, "malformed request: %v", err)
		}
		output, err := serve(ctx, request.Principal, input)
		if err != nil {
			return nil, err
		}
		return json.Marshal(output)
	}
}

// CallJSON passes input to call as JSON, and decodes the result.
func CallJSON[Out, In any](input In, call func(body []byte) ([]byte, error)) (Out, error) {
	var output Out
	body, err := json.Marshal(input)
	if err == nil {
		body, err = call(body)
	}
	if err == nil {
		err = json.Unmarshal(body, &output)
	}
	return output, err
}
