package client_test

import (
	"context"
	"fmt"
	"log"
	"net/url"

	"mumble.social/mumble/client"
)

// The addresses are those of `mumble up`.
func Example() {
	ctx := context.Background()
	alice, err := client.Login(ctx, "http://localhost:4100", "alice.localhost-4100.test", "password", client.Options{ViewURL: "http://localhost:4300"})
	if err != nil {
		log.Fatal(err)
	}
	if _, err := alice.Post(ctx, "Hello"); err != nil {
		log.Fatal(err)
	}
	// The view answers once it has the post.
	timeline, err := alice.GetTimeline(ctx, client.Page{Limit: 10})
	if err != nil {
		log.Fatal(err)
	}
	for _, item := range timeline.Items {
		fmt.Printf("%s: %q\n", item.Post.Author.Handle, item.Post.Record.Text)
	}
}

func ExampleResume() {
	var stored client.Session // From an earlier Client.Session.
	alice, err := client.Resume(stored, client.Options{OnRefresh: func(refreshed client.Session) error {
		stored = refreshed
		return nil
	}})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(alice.Session().Handle)
}

func ExampleClient_QueryView() {
	var alice *client.Client // From Login, SignUp or Resume.
	var output struct {
		Followers []client.Profile `json:"followers"`
	}
	err := alice.QueryView(context.Background(), "app.bsky.graph.getFollowers", url.Values{"actor": {alice.Session().DID}}, &output)
	switch {
	case client.HasErrorName(err, "NotYet"):
		fmt.Println("the view is behind this client's last write")
	case err != nil:
		log.Fatal(err)
	default:
		fmt.Println(len(output.Followers))
	}
}
