package host_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestMutedRepliesMoveToTheOtherReplies(t *testing.T) {
	const mutedDID = "did:web:muted.test"
	newItem := func(name string, depth int, did string) object {
		return object{"uri": name, "depth": depth, "value": object{"moreReplies": 0, "post": object{"author": object{"did": did}}}}
	}
	f := newFixtureWithView(t, func(r *http.Request) (object, error) {
		if strings.HasSuffix(r.URL.Path, "OtherV2") {
			return object{"thread": []object{newItem("hidden", 1, "")}}, nil
		}
		items := []object{newItem("anchor", 0, mutedDID), newItem("muted", 1, mutedDID), newItem("shown", 1, "")}
		if r.URL.Query().Get("below") != "1" {
			items = []object{items[0], items[1], newItem("below muted", 2, ""), items[2], newItem("nested muted", 2, mutedDID)}
		}
		return object{"thread": items, "hasOtherReplies": false}, nil
	})
	f.check(f.call(f.alice.Client, "app.bsky.graph.muteActor", object{"actor": mutedDID}))
	for method, expected := range map[string]string{"getPostThreadV2": "true anchor+0 shown+1", "getPostThreadOtherV2": "<nil> hidden+0 muted+0"} {
		output := f.query(f.alice.Client, "app.bsky.unspecced."+method, nil)
		actual := fmt.Sprint(output["hasOtherReplies"])
		for _, item := range output["thread"].([]any) {
			actual += fmt.Sprint(" ", item.(object)["uri"], "+", item.(object)["value"].(object)["moreReplies"])
		}
		if actual != expected {
			t.Errorf("%s = %q, expected %q", method, actual, expected)
		}
	}
}
