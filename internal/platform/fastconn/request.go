package fastconn

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// Only a subset of HTTP/1.1 is parsed here: printable ASCII in lines that end with CRLF, and names of letters, digits and
// hyphens, each at most once. Parsers disagree about anything else, and such disagreement is how requests are smuggled past a proxy.

const lineEnd = "\r\n"

// parseRequest consumes the next request, or returns false to leave it to net/http. A request that has not arrived whole
// is left too, so that net/http's limits on size and time apply.
func (c *connection) parseRequest() bool {
	headLength := measureHead(c.unread[:min(len(c.unread), maxHeadBytes)])
	if headLength == 0 {
		return false
	}
	// Handlers can retain the strings of a request, so its head takes one allocation.
	requestLine, fields, _ := strings.Cut(string(c.unread[:headLength-len(lineEnd)]), "\r")
	x := c.exchange
	if !x.parseRequestLine(requestLine) || !x.parseFields(fields[len("\n"):]) {
		return false
	}
	request, bodyLength := x.request, 0
	if values := request.Header["Content-Length"]; values != nil {
		parsed, err := strconv.ParseUint(values[0], 10, 16)
		if bodyLength = int(parsed); err != nil {
			return false
		}
	}
	if !isSmallRequest(request.Method == http.MethodGet, request.Method == http.MethodPost, int64(bodyLength), int64(len(c.unread)-headLength)) {
		return false
	}
	if request.Body, request.ContentLength = http.NoBody, int64(bodyLength); bodyLength > 0 {
		// A proxy's transport can read a body after its handler has returned, so requests share no memory.
		request.Body = io.NopCloser(bytes.NewReader(bytes.Clone(c.unread[headLength:][:bodyLength])))
	}
	c.unread = c.unread[:copy(c.unread, c.unread[headLength+bodyLength:])]
	return true
}

// measureHead returns the length of the printable lines at the start of data, up to and including an empty one after
// the first, or zero.
func measureHead(data []byte) int {
	for start := 0; ; {
		end := start + countPrintableBytes(data[start:])
		switch {
		case !bytes.HasPrefix(data[end:], []byte(lineEnd)) || end == 0:
			return 0
		case end == start:
			return end + len(lineEnd)
		}
		start = end + len(lineEnd)
	}
}

// countPrintableBytes returns the length of the prefix of data that is in the range from ' ' to '~'.
func countPrintableBytes(data []byte) (count int) {
	const wordBytes, lowBits, highBits = 8, 0x0101010101010101, 0x8080808080808080
	for ; count+wordBytes <= len(data); count += wordBytes {
		if word := binary.LittleEndian.Uint64(data[count:]); (word|(word+lowBits)|(word-' '*lowBits))&highBits != 0 {
			break
		}
	}
	for count < len(data) && data[count]-' ' <= '~'-' ' {
		count++
	}
	return count
}

func (x *exchange) parseRequestLine(line string) bool {
	method, rest, _ := strings.Cut(line, " ")
	target, protocol, _ := strings.Cut(rest, " ")
	path, query, hasQuery := strings.Cut(target, "?")
	x.url = url.URL{Path: path, RawQuery: query, ForceQuery: hasQuery && query == ""}
	x.request.Method, x.request.RequestURI, x.request.URL = method, target, &x.url
	return protocol == "HTTP/1.1" && x.paths[path]
}

// parseFields returns false for a repeated header, for one that net/http interprets, and for another Host.
func (x *exchange) parseFields(lines string) (hasHost bool) {
	x.acquireScratch()
	header := x.requestHeader
	x.request.Header = header
	clear(header)
	x.values = x.values[:0]
	for lines != "" {
		end := strings.IndexByte(lines, '\r')
		name, value, hasColon := strings.Cut(lines[:end], ":")
		lines, name, value = lines[end+len(lineEnd):], canonicalizeName(name), strings.Trim(value, " ")
		switch {
		case !hasColon || name == "" || changesProtocol(name, value) || name == "Host" && (hasHost || value != x.request.Host):
			return false
		case name == "Host":
			hasHost = true
		default:
			x.values = append(x.values, value)
			header[name] = slices.Clip(x.values[len(x.values)-1:])
		}
	}
	return hasHost && len(header) == len(x.values)
}

// canonicalizeName returns "" for a name with another character than a letter, a digit or a hyphen.
func canonicalizeName(name string) string {
	isCanonical := true
	for index := range len(name) {
		if character := name[index]; (character|0x20)-'a' < 26 {
			isCanonical = isCanonical && (character < 'a') == (index == 0 || name[index-1] == '-')
		} else if character-'0' >= 10 && character != '-' {
			return ""
		}
	}
	if isCanonical {
		return name
	}
	return http.CanonicalHeaderKey(name)
}

// changesProtocol reports whether a header changes the framing of the request, the state of the connection, or other headers.
func changesProtocol(name, value string) bool {
	switch name {
	case "Transfer-Encoding", "Trailer", "Expect", "Upgrade", "Pragma":
		return true
	case "Connection":
		return !strings.EqualFold(value, "keep-alive")
	}
	return false
}
