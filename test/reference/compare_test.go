//go:build linux

package reference

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

type object = map[string]any

// getField returns the value at a path of field names with dots between them, or nil.
func getField(value any, path string) any {
	for name := range strings.SplitSeq(path, ".") {
		fields, _ := value.(object)
		value = fields[name]
	}
	return value
}

func getText(value any, path string) string {
	text, _ := getField(value, path).(string)
	return text
}

type request struct {
	caller *account // Nil for an anonymous request.
	method string
	params url.Values
	header http.Header
	// input makes the request a procedure. It is sent as JSON, unless it is a string.
	input any
	// pagedField names the array of a response whose cursor is followed to the end.
	pagedField string
	// normalize, if set, removes from a response what is not comparable.
	normalize func(object)
}

func (r request) String() string {
	query, _ := url.QueryUnescape(r.params.Encode())
	text := r.method + "?" + query
	if r.input != nil {
		text = fmt.Sprintf("%s %.300s", r.method, mustEncodeJSON(r.input))
	}
	if r.caller != nil {
		text += " as " + r.caller.name
	}
	return text
}

// side is one implementation. A request with a caller goes to the caller's host, with proxy in Atproto-Proxy.
type side struct{ anonymousURL, proxy string }

// send returns the fields of the response's body and its "status", or only "status" and "error".
func (s side) send(r request) object {
	baseURL, httpMethod, body := s.anonymousURL, http.MethodGet, ""
	header := http.Header{}
	if r.caller != nil {
		baseURL = r.caller.Session().Host
		header.Set("Authorization", "Bearer "+r.caller.Session().AccessToken)
		if s.proxy != "" {
			header.Set("Atproto-Proxy", s.proxy)
		}
	}
	if r.input != nil {
		httpMethod = http.MethodPost
		var isText bool
		if body, isText = r.input.(string); !isText {
			body = mustEncodeJSON(r.input)
		}
		if body != "" {
			header.Set("Content-Type", "application/json")
		}
	}
	maps.Copy(header, r.header)
	httpRequest, err := http.NewRequest(httpMethod, baseURL+"/xrpc/"+r.method+"?"+r.params.Encode(), strings.NewReader(body))
	if err != nil {
		panic(err)
	}
	httpRequest.Header = header
	response, err := httpClient.Do(httpRequest)
	if err != nil {
		return object{"status": fmt.Sprint(baseURL, " did not respond: ", err)}
	}
	defer response.Body.Close()
	output := object{}
	if content, _ := io.ReadAll(response.Body); len(content) > 0 && json.Unmarshal(content, &output) != nil {
		output["contentType"] = response.Header.Get("Content-Type")
	}
	if response.StatusCode != http.StatusOK {
		return object{"status": strings.TrimSpace(fmt.Sprint(response.StatusCode, " ", getText(output, "error")))}
	}
	for _, name := range echoedResponseHeaders {
		if value := response.Header.Get(name); value != "" && r.method == echoMethod {
			output["response "+name] = value
		}
	}
	if status, hasStatus := output["status"]; hasStatus {
		output["statusField"] = status
	}
	output["status"] = "200"
	return output
}

// maxPageCount ends the paging of a list whose cursor does not advance.
const maxPageCount = 200

// fetch returns the first page, with the items of all pages and without cursors, which are opaque.
func (s side) fetch(r request) object {
	first := s.send(r)
	for page, pageCount := first, 1; r.pagedField != "" && getText(page, "cursor") != ""; pageCount++ {
		r.params = maps.Clone(r.params)
		r.params.Set("cursor", getText(page, "cursor"))
		if page = s.send(r); page["status"] != "200" || pageCount == maxPageCount {
			return object{"status": fmt.Sprint(page["status"], " on page ", pageCount+1)}
		}
		items, _ := first[r.pagedField].([]any)
		moreItems, _ := page[r.pagedField].([]any)
		first[r.pagedField] = append(items, moreItems...)
	}
	delete(first, "cursor")
	delete(first, "startCursor")
	if r.normalize != nil {
		r.normalize(first)
	}
	return first
}

type differenceKind string

const (
	fieldDiffers differenceKind = "field differs"
	extraItem    differenceKind = "only Mumble has the item"
	missingItem  differenceKind = "only the reference has the item"
	orderDiffers differenceKind = "order differs"
)

// difference is one position at which the two responses to a request differ.
type difference struct {
	request
	kind differenceKind
	// path has the names of the fields from the root, with a dot before each.
	path string
	// Either value is nil if that side lacks it. For orderDiffers, they are the items that both sides have.
	ours, theirs any
	// ourParents and theirParents are the objects that contain the values, the outermost first.
	ourParents, theirParents []object
}

// findDifferences compares the values of at. Items of arrays are paired by getItemKey.
func findDifferences(at difference, report func(difference)) {
	switch ours := at.ours.(type) {
	case object:
		if theirs, isObject := at.theirs.(object); isObject {
			compareObjects(at, ours, theirs, report)
			return
		}
	case []any:
		if theirs, isArray := at.theirs.([]any); isArray {
			compareArrays(at, ours, theirs, report)
			return
		}
	default:
		if at.ours == at.theirs {
			return
		}
	}
	at.kind = fieldDiffers
	report(at)
}

func compareObjects(at difference, ours, theirs object, report func(difference)) {
	names := slices.AppendSeq(slices.Collect(maps.Keys(ours)), maps.Keys(theirs))
	slices.Sort(names)
	for _, discriminator := range []string{"$type", "status"} { // If it differs, the other fields are not comparable.
		if ourText, theirText := getText(ours, discriminator), getText(theirs, discriminator); ourText != theirText && ourText != "" && theirText != "" {
			names = []string{discriminator}
		}
	}
	field := at
	field.ourParents, field.theirParents = append(slices.Clip(at.ourParents), ours), append(slices.Clip(at.theirParents), theirs)
	for _, name := range slices.Compact(names) {
		field.path, field.ours, field.theirs = at.path+"."+name, ours[name], theirs[name]
		findDifferences(field, report)
	}
}

func getItemKey(item any) string {
	if text, isText := item.(string); isText {
		return text
	}
	for _, path := range []string{"uri", "post.uri", "did", "actor.did", "subject.uri", "list.uri", "starterPack.uri", "val", "actor"} {
		if key := getText(item, path); key != "" {
			return key + " " + cmp.Or(getText(item, "reason.uri"), getText(item, "reason.$type"), getText(item, "reason"))
		}
	}
	return ""
}

// indexItems distinguishes the items that have the same key by their order.
func indexItems(items []any) (keys []string, byKey map[string]any) {
	byKey = make(map[string]any, len(items))
	occurrences := make(map[string]int)
	for _, item := range items {
		key := getItemKey(item)
		occurrences[key]++
		key += " " + strconv.Itoa(occurrences[key])
		keys, byKey[key] = append(keys, key), item
	}
	return keys, byKey
}

func hasSameKeys(first, second []any) bool {
	return slices.EqualFunc(first, second, func(a, b any) bool { return getItemKey(a) == getItemKey(b) })
}

func compareArrays(at difference, ours, theirs []any, report func(difference)) {
	ourKeys, ourItems := indexItems(ours)
	theirKeys, theirItems := indexItems(theirs)
	var ourShared, theirShared []any
	for _, key := range ourKeys {
		if at.ours, at.theirs, at.kind = ourItems[key], theirItems[key], extraItem; at.theirs == nil {
			report(at)
		} else {
			ourShared = append(ourShared, at.ours)
			findDifferences(at, report)
		}
	}
	for _, key := range theirKeys {
		if at.ours, at.theirs, at.kind = ourItems[key], theirItems[key], missingItem; at.ours == nil {
			report(at)
		} else {
			theirShared = append(theirShared, at.theirs)
		}
	}
	if !hasSameKeys(ourShared, theirShared) {
		at.ours, at.theirs, at.kind = ourShared, theirShared, orderDiffers
		report(at)
	}
}
