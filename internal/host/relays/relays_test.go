package relays

import "testing"

func TestCrawlNameLeadsARelayToThePublicURL(t *testing.T) {
	for publicURL, expected := range map[string]string{
		"https://host.example": "host.example", "http://localhost:4100": "localhost:4100", "http://10.0.0.1:4100": "http://10.0.0.1:4100",
	} {
		if name := formatCrawlName(publicURL); name != expected {
			t.Errorf("formatCrawlName(%s) = %s, expected %s", publicURL, name, expected)
		}
	}
}
