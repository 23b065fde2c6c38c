package permission

import (
	"strings"
	"testing"
)

func TestRefusalNamesAScopeThatAllowsTheAccess(t *testing.T) {
	for _, access := range []Access{
		{ResourceRPC, "com.example.upload", "did:web:video.test"},
		{ResourceRPC, "com.example.upload", "did:web:localhost%3A4300#video"},
		{ResourceRPC, "com.example.upload", ""},
		{ResourceRPC, "*", "did:web:video.test"},
		{ResourceRPC, "*", "did:web:video.test#video"},
		{ResourceRPC, "chat.bsky.*", "did:web:chat.test#bsky_chat"},
		{ResourceRPC, "chat.bsky.*", "did:web:chat.test"},
		{ResourceRepo, "*", "update"},
		{ResourceBlob, "image/svg+xml", ""},
		ManageRepo,
	} {
		message := Set{}.Require(access).Error()
		if scope := strings.Split(message, `"`)[1]; ParseSet(scope).Require(access) != nil {
			t.Errorf("the refusal of %v names %q, which does not allow it", access, scope)
		}
	}
}
