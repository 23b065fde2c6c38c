package xrpc

import (
	"encoding/json"
	"fmt"
)

// RequireFields wraps the output of a call, so that a response without one of the named top-level fields is an error.
// A missing list or flag would otherwise decode as an empty list or as false. A null counts as present, because
// servers that are written in Go send it for an empty list.
func RequireFields(output any, names ...string) json.Unmarshaler {
	return &requiredFields{output: output, names: names}
}

type requiredFields struct {
	output any
	names  []string
}

func (r *requiredFields) UnmarshalJSON(document []byte) error {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(document, &fields); err != nil {
		return err
	}
	for _, name := range r.names {
		if fields[name] == nil {
			return fmt.Errorf("the required field %q is missing", name)
		}
	}
	return json.Unmarshal(document, r.output)
}
