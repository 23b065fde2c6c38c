package oauth_test

import (
	"cmp"
	"crypto/rand"
	"html"
	"net/http"
	"net/url"
	"regexp"
	"testing"
)

func TestFormThatIsSubmittedTwiceSignsIn(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, "atproto")
	for form, values := range map[string]url.Values{
		"sign-in": {"identifier": {"alice"}, "password": {password}},
		"sign-up": {"handle": {"bob"}, "password": {password}},
	} {
		verifier := rand.Text() + rand.Text()
		requestURI := c.expectError(c.pushRequest(verifier, nil), "").RequestURI
		page := c.sendRequest(http.MethodGet, "/oauth/authorize?form="+form+"&request_uri="+url.QueryEscape(requestURI), nil, "")
		action := "/oauth/authorize" + html.UnescapeString(regexp.MustCompile(`action="(.*?)"`).FindStringSubmatch(page.body)[1])
		submit := func() response { return c.sendRequest(http.MethodPost, action, nil, values.Encode()) }
		first, second := submit(), submit()
		location, err := url.Parse(second.header.Get("Location"))
		if c.check(err); second.status != http.StatusSeeOther || location.String() != first.header.Get("Location") {
			t.Fatalf("%s: the second response has status %d and location %s, expected that of the first", form, second.status, location)
		}
		c.expectError(c.postForm("/oauth/token", url.Values{
			"grant_type": {"authorization_code"}, "code": {location.Query().Get("code")}, "code_verifier": {verifier},
		}), "")
		if late := submit(); late.status != http.StatusBadRequest {
			t.Errorf("%s: status %d after the code was redeemed", form, late.status)
		}
	}
}

func TestAccountPageSignsOutOneDevice(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, "atproto transition:generic")
	devices := []response{c.obtainTokens(), c.obtainTokens()}
	submit := func(form url.Values) response {
		form.Set("identifier", "alice")
		form.Set("password", password)
		return c.sendRequest(http.MethodPost, "/account", http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}, form.Encode())
	}
	value := regexp.MustCompile(`type="hidden" name="value" value="(.*?)"`).FindStringSubmatch(submit(url.Values{}).body)[1]
	submit(url.Values{"action": {"revoke-authorization"}, "value": {value}})
	c.expectError(c.refreshTokens(devices[0], nil), "invalid_grant")
	c.expectError(c.refreshTokens(devices[1], nil), "")
}

func TestSecondClickOnTheAccountPageGetsTheResponseOfTheFirst(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, "atproto")
	header, currentPassword := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}, password
	for _, step := range [][2]string{{"add-app-password", "phone"}, {"change-password", password + "2"}, {"delete", ""}} {
		page := c.sendRequest(http.MethodPost, "/account", header, url.Values{"identifier": {"alice"}, "password": {currentPassword}}.Encode())
		findText := func(pattern string) string {
			return html.UnescapeString(regexp.MustCompile(pattern).FindStringSubmatch(page.body)[1])
		}
		form := url.Values{"token": {findText(`name="token" value="(.*?)"`)}, "action": {step[0]}, "value": {cmp.Or(step[1], findText(`(alice\.[\w.-]+test)`))}}
		submit := func() response {
			return c.sendRequest(http.MethodPost, findText(`action="(.*?)"`), header, form.Encode())
		}
		if first, second := submit(), submit(); first.status != http.StatusOK || second.status != first.status || second.body != first.body {
			t.Errorf("%s: the responses have status %d and %d, expected the same successful page", step[0], first.status, second.status)
		}
		if step[0] == "change-password" {
			currentPassword = step[1]
		}
	}
}

func TestFormRunsAgainOnceItsResponseHasBeenUsed(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, "atproto")
	header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	changeEmail := func(page response, address string) response {
		findText := func(pattern string) string { return regexp.MustCompile(pattern).FindStringSubmatch(page.body)[1] }
		form := url.Values{"token": {findText(`name="token" value="(.*?)"`)}, "action": {"change-email"}, "value": {address}}
		return c.sendRequest(http.MethodPost, findText(`action="(.*?)"`), header, form.Encode())
	}
	start := c.sendRequest(http.MethodPost, "/account", header, url.Values{"identifier": {"alice"}, "password": {password}}.Encode())
	first := changeEmail(start, "first@example.test")
	changeEmail(first, "second@example.test")
	if changeEmail(start, "first@example.test").body == first.body {
		t.Error("a form that was submitted again after a later one got its earlier page")
	}
}
