package querytest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/bluesky-social/indigo/atproto/lexicon"
)

// loadCatalog reads the official lexicons, which indigo's module includes, and our own. indigo
// validates records only, so the output schema of each query is loaded as a record type.
var loadCatalog = sync.OnceValues(func() (*lexicon.BaseCatalog, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/bluesky-social/indigo", "mumble.social/mumble").Output()
	if err != nil {
		return nil, fmt.Errorf("locating the lexicons: %w", err)
	}
	indigo, mumble, _ := strings.Cut(strings.TrimSpace(string(output)), "\n")
	catalog := lexicon.NewBaseCatalog()
	for _, directory := range []string{indigo + "/lexicons/app/bsky", indigo + "/lexicons/com/atproto", mumble + "/lexicons/social/mumble/view", mumble + "/lexicons/social/mumble/poll", mumble + "/lexicons/social/mumble/event"} {
		err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return addSchema(catalog, path)
		})
		if err != nil {
			return nil, err
		}
	}
	return catalog, nil
})

func addSchema(catalog *lexicon.BaseCatalog, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var document JSON
	if err := json.Unmarshal(text, &document.Value); err != nil {
		return err
	}
	definitions := document.At("defs").Value.(Object)
	if schema := document.At("defs.main.output.schema"); schema.Value != nil {
		definitions["main"] = Object{"type": "record", "key": "any", "record": Object{"type": "object", "properties": Object{"output": schema.Value}}}
	} else if kind := document.Text("defs.main.type"); kind != "object" && kind != "record" {
		delete(definitions, "main")
	}
	if text, err = json.Marshal(document.Value); err != nil {
		return err
	}
	var file lexicon.SchemaFile
	if err := json.Unmarshal(text, &file); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return catalog.AddSchemaFile(file)
}

// equivalentMethods maps the methods that indigo's lexicons lack to ones with the same output.
var equivalentMethods = map[string]string{"app.bsky.feed.searchPostsV2": "app.bsky.feed.searchPosts"}

func validateOutput(nsid string, body []byte) error {
	nsid = cmp.Or(equivalentMethods[nsid], nsid)
	catalog, err := loadCatalog()
	if err != nil {
		return err
	}
	record, err := atdata.UnmarshalJSON(fmt.Appendf(nil, `{"$type":%q,"output":%s}`, nsid, body))
	if err == nil {
		err = lexicon.ValidateRecord(catalog, record, nsid, 0)
	}
	if err != nil {
		return fmt.Errorf("the response violates its lexicon: %w: %.2000s", err, body)
	}
	return nil
}
