package schema

import (
	"errors"
	"fmt"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/rivo/uniseg"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
)

// rule checks one value. Its error names the path below that value.
type rule func(value dagcbor.Value) error

const unlimited = math.MaxInt

type field struct {
	name       string
	isRequired bool
	check      rule
}

func required(name string, check rule) field { return field{name, true, check} }
func optional(name string, check rule) field { return field{name, false, check} }

func checkObject(fields ...field) rule {
	var requiredMask uint64
	for index, field := range fields {
		if field.isRequired {
			requiredMask |= 1 << index
		}
	}
	return func(value dagcbor.Value) error { return checkFields(value, fields, requiredMask) }
}

// checkFields is not part of the closure, because the iterator would not be inlined there, and would allocate.
func checkFields(value dagcbor.Value, fields []field, requiredMask uint64) error {
	if value.Kind() != dagcbor.KindMap {
		return errors.New("expected an object")
	}
	missingMask := requiredMask
	for name, child := range value.Entries() {
		index := slices.IndexFunc(fields, func(candidate field) bool { return candidate.name == string(name) })
		if index < 0 {
			continue
		}
		missingMask &^= 1 << index
		if err := fields[index].check(child); err != nil {
			return fmt.Errorf("%s: %w", fields[index].name, err)
		}
	}
	for index, field := range fields {
		if missingMask&(1<<index) != 0 {
			return fmt.Errorf("required field %q is missing", field.name)
		}
	}
	return nil
}

func checkArray(maxLength int, checkItem rule) rule {
	return func(value dagcbor.Value) error {
		if value.Kind() != dagcbor.KindArray {
			return errors.New("expected an array")
		}
		if value.Len() > maxLength {
			return fmt.Errorf("has %d items; the limit is %d", value.Len(), maxLength)
		}
		index := 0
		for item := range value.Items() {
			if err := checkItem(item); err != nil {
				return fmt.Errorf("item %d: %w", index, err)
			}
			index++
		}
		return nil
	}
}

// checkUnion checks an open union whose known members are those of all the maps.
func checkUnion(memberSets ...map[string]rule) rule {
	return func(value dagcbor.Value) error {
		typeName := value.Get("$type").Text()
		if typeName == "" {
			return errors.New("expected an object with $type")
		}
		for _, members := range memberSets {
			if check, known := members[strings.TrimSuffix(typeName, "#main")]; known {
				return check(value)
			}
		}
		return nil
	}
}

func checkInteger(minimum int64) rule {
	return func(value dagcbor.Value) error {
		if value.Kind() != dagcbor.KindInt || value.Int() < minimum {
			return fmt.Errorf("expected an integer of at least %d", minimum)
		}
		return nil
	}
}

func checkBlob(maxBytes int64, mimePatterns ...string) rule {
	return func(value dagcbor.Value) error {
		reference, isBlob := parseBlob(value)
		if !isBlob {
			return errors.New("expected a blob")
		}
		if reference.Size > maxBytes {
			return fmt.Errorf("blob has %d bytes; the limit is %d", reference.Size, maxBytes)
		}
		for _, pattern := range mimePatterns {
			if matches, _ := path.Match(pattern, reference.MimeType); matches { // The patterns are well formed.
				return nil
			}
		}
		return fmt.Errorf("blob has type %.100q, expected one of %v", reference.MimeType, mimePatterns)
	}
}

var errNotString = errors.New("expected a string")

func checkText(maxBytes, maxGraphemes int) rule {
	return func(value dagcbor.Value) error {
		if value.Kind() != dagcbor.KindText {
			return errNotString
		}
		byteCount := len(value.TextBytes())
		if byteCount > maxBytes {
			return fmt.Errorf("has %d bytes; the limit is %d", byteCount, maxBytes)
		}
		if byteCount <= maxGraphemes {
			return nil
		}
		if graphemeCount := uniseg.GraphemeClusterCount(value.Text()); graphemeCount > maxGraphemes {
			return fmt.Errorf("has %d graphemes; the limit is %d", graphemeCount, maxGraphemes)
		}
		return nil
	}
}

func checkFormat[Parsed any](parse func(string) (Parsed, error)) rule {
	return func(value dagcbor.Value) error {
		if value.Kind() != dagcbor.KindText {
			return errNotString
		}
		text := value.Text()
		if _, err := parse(text); err != nil {
			return fmt.Errorf("%.100q: %w", text, err)
		}
		return nil
	}
}

func checkPattern(description string, maxBytes int, pattern string) rule {
	expression := regexp.MustCompile("^(?:" + pattern + ")$")
	return checkFormat(func(text string) (string, error) {
		if len(text) > maxBytes || !expression.MatchString(text) {
			return "", fmt.Errorf("expected %s of at most %d bytes", description, maxBytes)
		}
		return text, nil
	})
}

const (
	maxURIBytes      = 8192
	maxLanguageBytes = 128
)

var (
	anyText       = checkText(unlimited, unlimited)
	checkDID      = checkFormat(ids.ParseDID)
	checkURI      = checkPattern("a URI", maxURIBytes, `[A-Za-z][A-Za-z0-9+.-]*:[^\s\p{Z}\p{Cc}]+`)
	checkLanguage = checkPattern("a BCP 47 language tag", maxLanguageBytes, `([ixX]|[a-z]{2,3})(-[A-Za-z0-9]+)*`)
	checkCID      = checkFormat(cid.Parse)
	checkATURI    = checkFormat(parseATURI)
	checkDatetime = checkFormat(parseDatetime)
)

// parseATURI accepts the same strings as syntax.ParseATURI, and the usual form without regular expressions.
func parseATURI(text string) (syntax.ATURI, error) {
	rest, hasScheme := strings.CutPrefix(text, "at://")
	authority, recordPath, _ := strings.Cut(rest, "/")
	if hasScheme && ids.DID(authority).IsPLC() && ids.ValidatePath(recordPath) == nil {
		return syntax.ATURI(text), nil
	}
	return syntax.ParseATURI(text)
}

// parseDatetime accepts the same strings as syntax.ParseDatetime, and the usual form without regular expressions.
func parseDatetime(text string) (syntax.Datetime, error) {
	const shortest, longest = "2006-01-02T15:04:05.0Z", "2006-01-02T15:04:05.000000000Z"
	if len(text) >= len(shortest) && len(text) <= len(longest) && text[0] == '2' && text[19] == '.' && text[len(text)-1] == 'Z' {
		if _, err := time.Parse(time.RFC3339, text); err == nil {
			return syntax.Datetime(text), nil
		}
	}
	return syntax.ParseDatetime(text)
}
