// Package web serves the browser client, which is embedded as plain ES modules. The client reads
// from the view that served it, and writes to the user's own host. The handlers are immutable after
// Register, and safe for concurrent use.
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"fmt"
	"html/template"
	"io/fs"
	"net/http"
	"path"

	"github.com/klauspost/compress/gzhttp"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// contentSecurityPolicy allows only the embedded scripts and styles, and no conversion of a string
// to markup. Media and requests can go to any origin, because an account can be on any host.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; " +
	"img-src http: https: blob:; media-src http: https:; connect-src http: https:; base-uri 'none'; form-action 'none'; " +
	"frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var embedded embed.FS

//go:embed index.html
var indexSource string

var indexTemplate = template.Must(template.New("index").Parse(indexSource))

// Config holds the URLs that browsers use, which can differ from those that the view uses.
type Config struct {
	// DirectoryURL is where the client gets DID documents. Without it, users enter their host when
	// they sign in, and the provenance of a did:plc account cannot be verified.
	DirectoryURL string `json:"directoryUrl"`
	// HostURLs are offered at sign-up. The default is the hosts of recently active accounts.
	HostURLs []string `json:"hostUrls,omitempty"`
	// MediaURL is where the view serves images and videos.
	MediaURL string `json:"mediaUrl,omitempty"`
	// Labelers and DefaultLabelers are those that the view follows.
	Labelers        []ids.DID `json:"labelers,omitempty"`
	DefaultLabelers []ids.DID `json:"defaultLabelers,omitempty"`
}

// assetSet describes the embedded files.
type assetSet struct {
	// Version is a hash of all files. It is part of their URLs, so browsers never revalidate them.
	Version string
	// Modules and Styles are all named in the page, so they load in parallel, not import by import.
	Modules, Styles []string
}

// Register serves the client of the view viewDID at "/", and its files under "/web/".
func Register(router *xrpc.Router, viewDID string, config Config) error {
	files, err := fs.Sub(embedded, "static")
	if err != nil {
		return err
	}
	assets, err := listAssets(files)
	if err != nil {
		return err
	}
	page, err := renderIndex(assets, viewDID, config)
	if err != nil {
		return err
	}
	router.Handle("GET /{$}", addHeaders("no-cache", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		_, _ = w.Write(page)
	}))
	router.HandleFunc("GET "+oauthConfig.MetadataPath, serveClientMetadata)
	serveFile := func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, files, r.PathValue("file")) }
	router.Handle("GET /web/"+assets.Version+"/{file...}", addHeaders("public, max-age=31536000, immutable", serveFile))
	// During a rolling upgrade, the page can come from a node with another version.
	router.Handle("GET /web/{version}/{file...}", addHeaders("no-store", serveFile))
	return nil
}

func listAssets(files fs.FS) (assets assetSet, err error) {
	digest := sha256.New()
	err = fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		switch path.Ext(name) {
		case ".js":
			assets.Modules = append(assets.Modules, name)
		case ".css":
			assets.Styles = append(assets.Styles, name)
		}
		content, err := fs.ReadFile(files, name)
		fmt.Fprintf(digest, "%s %d %s", name, len(content), content)
		return err
	})
	assets.Version = fmt.Sprintf("%x", digest.Sum(nil)[:6])
	return assets, err
}

func renderIndex(assets assetSet, viewDID string, config Config) ([]byte, error) {
	clientConfig, err := json.Marshal(struct {
		Config
		ViewDID string `json:"viewDid"`
		OAuth   any    `json:"oauth"`
	}{config, viewDID, oauthConfig})
	if err != nil {
		return nil, err
	}
	var page bytes.Buffer
	err = indexTemplate.Execute(&page, map[string]any{"Assets": assets, "Config": string(clientConfig)})
	return page.Bytes(), err
}

func addHeaders(cacheControl string, handler http.HandlerFunc) http.Handler {
	return gzhttp.GzipHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Cache-Control", cacheControl)
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("X-Content-Type-Options", "nosniff")
		handler(w, r)
	}))
}
