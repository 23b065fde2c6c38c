package docs

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"github.com/bluesky-social/indigo/atproto/lexicon"
)

var (
	// Every method is registered by a string literal or constant of this form.
	extensionPattern = regexp.MustCompile(`"(social\.mumble\.(\w+)\.\w+)"`)
	referencePattern = regexp.MustCompile(`"((?:social\.mumble\.[\w.]+)?#\w+)"`)

	// isPrivateNamespace holds the protocols among one operator's own processes.
	isPrivateNamespace = map[string]bool{"indexer": true, "bench": true}
)

func TestEveryPublicExtensionHasALexiconThatIndigoLoads(t *testing.T) {
	catalog := lexicon.NewBaseCatalog()
	referrers := make(map[string]string) // From a definition's name to a file that uses it.
	for _, name := range listFiles(t, "lexicons", ".json") {
		content := readFile(t, name)
		var schema lexicon.SchemaFile
		if err := json.Unmarshal([]byte(content), &schema); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if err := catalog.AddSchemaFile(schema); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if expected := "lexicons/" + strings.ReplaceAll(schema.ID, ".", "/") + ".json"; name != expected {
			t.Errorf("%s has the ID %s, so its expected path is %s", name, schema.ID, expected)
		}
		for _, match := range referencePattern.FindAllStringSubmatch(content, -1) {
			reference := match[1]
			if strings.HasPrefix(reference, "#") {
				reference = schema.ID + reference
			}
			referrers[reference] = name
		}
	}
	for _, name := range listFiles(t, ".", ".go") {
		for _, match := range extensionPattern.FindAllStringSubmatch(readFile(t, name), -1) {
			if nsid, namespace := match[1], match[2]; !isPrivateNamespace[namespace] && !strings.HasSuffix(name, "_test.go") {
				referrers[nsid] = name
			}
		}
	}
	for reference, name := range referrers {
		if _, err := catalog.Resolve(reference); err != nil {
			t.Errorf("%s uses %s, which has no lexicon: %v", name, reference, err)
		}
	}
}
