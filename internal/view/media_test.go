package view

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"image"
	"image/jpeg"
	"image/png"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

// startMediaView returns a full view, which checks each cached file with its host, and an account.
func startMediaView(t *testing.T, ffmpegPath string, rewrite func(*http.Request) int) (*testView, *hosttest.Account) {
	v, hostURL := newPartialView(t, rewrite)
	v.config.Collections, v.config.Relays = viewstate.Collections{}, []string{hostURL}
	v.config.Media.FFmpegPath, v.config.Media.CheckInterval = ffmpegPath, time.Nanosecond
	v.startNode()
	return v, v.Host.CreateAccount("alice")
}

// postMedia returns the embed view of a new post with an image or, for the type video/mp4, a video.
func (v *testView) postMedia(account *hosttest.Account, recordKey, mimeType string, content []byte) (embed querytest.JSON) {
	v.t.Helper()
	var uploaded struct{ Blob any }
	response, err := account.Client.Send(v.t.Context(), xrpc.Request{Method: http.MethodPost, NSID: "com.atproto.repo.uploadBlob", ContentType: mimeType, Body: bytes.NewReader(content)})
	if err != nil || xrpc.DecodeResponse(response, &uploaded) != nil {
		v.t.Fatalf("uploadBlob: %v", err)
	}
	media := map[string]any{"$type": bsky.EmbedImages, "images": []any{map[string]any{"image": uploaded.Blob, "alt": ""}}}
	if mimeType == "video/mp4" {
		media = map[string]any{"$type": bsky.EmbedVideo, "video": uploaded.Blob}
	}
	v.putRecord(account, bsky.PostCollection, recordKey, map[string]any{"text": "", "createdAt": "2025-01-01T00:00:00Z", "embed": media})
	daemontest.WaitUntil(v.t, "the view has the post", func() error {
		var output querytest.JSON
		err := v.Client().Query(v.t.Context(), "app.bsky.feed.getPosts", url.Values{"uris": {bsky.FormatURI(account.DID, bsky.PostCollection+"/"+recordKey)}}, &output.Value)
		if embed = output.At("posts.0.embed"); embed.Value == nil {
			return fmt.Errorf("output = %v, error = %v", output.Value, err)
		}
		return nil
	})
	return embed
}

// waitForMedia returns the body of the first response with the expected status.
func waitForMedia(t *testing.T, mediaURL string, expectedStatus int) (body []byte) {
	t.Helper()
	daemontest.WaitUntil(t, mediaURL, func() error {
		response, err := http.Get(mediaURL)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if body, err = io.ReadAll(response.Body); response.StatusCode != expectedStatus {
			return fmt.Errorf("status %d and %.200q, expected %d", response.StatusCode, body, expectedStatus)
		}
		return err
	})
	return body
}

func getImageCID(imageURL string) string {
	blobCID, _, _ := strings.Cut(imageURL[strings.LastIndexByte(imageURL, '/')+1:], "@")
	return blobCID
}

// encodeNoise returns a JPEG that compresses worse than any photo.
func encodeNoise(width, height int) []byte {
	noise := image.NewGray(image.Rect(0, 0, width, height))
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise.Pix)
	var encoded bytes.Buffer
	_ = jpeg.Encode(&encoded, noise, &jpeg.Options{Quality: 95})
	return encoded.Bytes()
}

func TestThumbnailIsSmallOutlivesItsHostAndFollowsItsRecord(t *testing.T) {
	var isDown atomic.Bool
	v, alice := startMediaView(t, "", func(r *http.Request) int {
		if isDown.Load() && strings.HasSuffix(r.URL.Path, ".getBlob") {
			return http.StatusNotFound // As from the proxy of a host that is gone.
		}
		return 0
	})
	photo := encodeNoise(1200, 900)
	thumbnailURL := v.postMedia(alice, "3kaaaaaaaaaa2", "image/jpeg", photo).Text("images.0.thumb")
	thumbnail := waitForMedia(t, thumbnailURL, http.StatusOK)
	if config, err := jpeg.DecodeConfig(bytes.NewReader(thumbnail)); err != nil || len(photo) < 1e6 || len(thumbnail) >= 150_000 || config.Width < 400 || config.Width > 1000 {
		t.Errorf("a photo of %d bytes has a thumbnail of %d bytes and width %d, error = %v", len(photo), len(thumbnail), config.Width, err)
	}
	isDown.Store(true)
	v.Restart()
	if !bytes.Equal(waitForMedia(t, thumbnailURL, http.StatusOK), thumbnail) {
		t.Error("the thumbnail has changed after a restart during its host's outage")
	}
	waitForMedia(t, strings.Replace(thumbnailURL, "feed_thumbnail", "avatar", 1), http.StatusBadGateway)
	isDown.Store(false)

	otherURL := v.postMedia(alice, "3kaaaaaaaaaa3", "image/jpeg", encodeNoise(8, 8)).Text("images.0.thumb")
	waitForMedia(t, otherURL, http.StatusOK)
	waitForMedia(t, strings.Replace(otherURL, "3kaaaaaaaaaa3", "3kaaaaaaaaaa2", 1), http.StatusNotFound)

	isDown.Store(true) // Only the view's own state can then end the URL.
	if _, err := alice.Write(t.Context(), "deleteRecord", map[string]any{"collection": bsky.PostCollection, "rkey": "3kaaaaaaaaaa2"}); err != nil {
		t.Fatal(err)
	}
	waitForMedia(t, thumbnailURL, http.StatusNotFound)
}

func TestOversizedAndSubstitutedImagesAreRefused(t *testing.T) {
	var substitute atomic.Pointer[string]
	v, alice := startMediaView(t, "", func(r *http.Request) int {
		if query := r.URL.Query(); substitute.Load() != nil && query.Has("cid") {
			query.Set("cid", *substitute.Load())
			r.URL.RawQuery = query.Encode()
		}
		return 0
	})
	var encoded bytes.Buffer
	_ = png.Encode(&encoded, image.NewGray(image.Rect(0, 0, 1, 1)))
	bomb := encoded.Bytes()
	binary.BigEndian.PutUint64(bomb[16:], 30_000<<32|30_000) // The width and height in the chunk IHDR, and then its checksum.
	binary.BigEndian.PutUint32(bomb[29:], crc32.ChecksumIEEE(bomb[12:29]))
	bombURL := v.postMedia(alice, "3kaaaaaaaaaa2", "image/png", bomb).Text("images.0.thumb")
	if body := waitForMedia(t, bombURL, http.StatusUnprocessableEntity); !bytes.Contains(body, []byte("30000 by 30000")) {
		t.Errorf("the refusal is %s, expected it to name the size", body)
	}
	otherURL := v.postMedia(alice, "3kaaaaaaaaaa3", "image/jpeg", encodeNoise(8, 8)).Text("images.0.thumb")
	substitute.Store(new(getImageCID(bombURL)))
	if body := waitForMedia(t, otherURL, http.StatusUnprocessableEntity); !bytes.Contains(body, []byte("other bytes")) {
		t.Errorf("the refusal is %s, expected it to name the wrong bytes", body)
	}
}

func TestTakedownAtADistantHostEndsACachedImage(t *testing.T) {
	var isSlow atomic.Bool
	v, alice := startMediaView(t, "", func(r *http.Request) int {
		if isSlow.Load() && strings.HasSuffix(r.URL.Path, ".getBlob") {
			time.Sleep(time.Second) // Longer than a request for a cached file waits for the host.
		}
		return 0
	})
	imageURL := v.postMedia(alice, "3kaaaaaaaaaa2", "image/jpeg", encodeNoise(8, 8)).Text("images.0.thumb")
	waitForMedia(t, imageURL, http.StatusOK)
	isSlow.Store(true)
	takedown := map[string]any{"subject": map[string]any{"$type": "com.atproto.admin.defs#repoBlobRef", "did": alice.DID, "cid": getImageCID(imageURL)}, "takedown": map[string]any{"applied": true}}
	if err := v.Host.NewAdminClient().Procedure(t.Context(), "com.atproto.admin.updateSubjectStatus", takedown, nil); err != nil {
		t.Fatal(err)
	}
	waitForMedia(t, imageURL, http.StatusNotFound)
}

func TestPlaylistIsTheOriginalWithoutFFmpeg(t *testing.T) {
	v, alice := startMediaView(t, "", func(*http.Request) int { return 0 })
	embed := v.postMedia(alice, "3kaaaaaaaaaa2", "video/mp4", wrapInMP4("video"))
	if body := waitForMedia(t, embed.Text("playlist"), http.StatusOK); !bytes.Equal(body, wrapInMP4("video")) {
		t.Errorf("the playlist is %q, expected the original", body)
	}
	waitForMedia(t, embed.Text("thumbnail"), http.StatusNotFound)
}

// test/browser/media.test.js plays the output of the real ffmpeg.
func TestOutputAndFailureOfFFmpegAreServed(t *testing.T) {
	stubPath, err := filepath.Abs("testdata/ffmpeg-stub")
	if err != nil {
		t.Fatal(err)
	}
	v, alice := startMediaView(t, stubPath, func(*http.Request) int { return 0 })
	playlistURL := v.postMedia(alice, "3kaaaaaaaaaa2", "video/mp4", wrapInMP4("video")).Text("playlist")
	playlist, stream := waitForMedia(t, playlistURL, http.StatusOK), waitForMedia(t, strings.Replace(playlistURL, "playlist.m3u8", "stream.mp4", 1), http.StatusOK)
	if string(playlist) != "#EXTM3U\n" || !bytes.Equal(stream, wrapInMP4("video")) {
		t.Errorf("the playlist is %q and the stream %q, expected the output of the stub", playlist, stream)
	}
	waitForMedia(t, v.postMedia(alice, "3kaaaaaaaaaa3", "video/mp4", wrapInMP4("damaged")).Text("playlist"), http.StatusUnprocessableEntity)
}

// requireFFmpeg returns a function that runs ffmpeg in directory, and returns its standard output.
func requireFFmpeg(t *testing.T) (ffmpegPath, directory string, runFFmpeg func(arguments string) []byte) {
	ffmpegPath, err := exec.LookPath("ffmpeg")
	if err != nil {
		t.Skip("requires ffmpeg, which scripts/test installs")
	}
	directory = t.TempDir()
	return ffmpegPath, directory, func(arguments string) []byte {
		command := exec.CommandContext(t.Context(), ffmpegPath, strings.Fields("-loglevel error "+arguments)...)
		command.Dir = directory
		output, err := command.Output()
		if err != nil {
			t.Fatalf("ffmpeg %s: %v", arguments, err)
		}
		return output
	}
}

func TestPlaylistOmitsTrimmedFrames(t *testing.T) {
	ffmpegPath, directory, runFFmpeg := requireFFmpeg(t)
	runFFmpeg("-f lavfi -i color=black:size=64x64:duration=1 -f lavfi -i color=white:size=64x64:duration=2 -filter_complex [0][1]concat -pix_fmt yuv420p -sc_threshold 0 whole.mp4")
	runFFmpeg("-ss 1.5 -i whole.mp4 -c copy trimmed.mp4")
	trimmed, err := os.ReadFile(filepath.Join(directory, "trimmed.mp4"))
	if err != nil {
		t.Fatal(err)
	}
	v, alice := startMediaView(t, ffmpegPath, func(*http.Request) int { return 0 })
	streamURL := strings.Replace(v.postMedia(alice, "3kaaaaaaaaaa2", "video/mp4", trimmed).Text("playlist"), "playlist.m3u8", "stream.mp4", 1)
	if err := os.WriteFile(filepath.Join(directory, "stream.mp4"), waitForMedia(t, streamURL, http.StatusOK), 0o600); err != nil {
		t.Fatal(err)
	}
	if pixels := runFFmpeg("-i stream.mp4 -f rawvideo -pix_fmt gray -"); len(pixels) == 0 || slices.Min(pixels) < 200 {
		t.Errorf("the stream has %d pixels, expected only white ones", len(pixels))
	}
}

func TestPlaylistOmitsTrimmedAudio(t *testing.T) {
	ffmpegPath, directory, runFFmpeg := requireFFmpeg(t)
	// The negative offset gives the audio an edit list that hides its tone. No frame of the video is hidden.
	runFFmpeg("-f lavfi -i sine=duration=0.7 -af apad=whole_dur=3 tone.m4a")
	runFFmpeg("-f lavfi -i color=size=64x64:duration=2 -itsoffset -1 -i tone.m4a -pix_fmt yuv420p -c:a copy trimmed.mp4")
	trimmed, err := os.ReadFile(filepath.Join(directory, "trimmed.mp4"))
	if err != nil {
		t.Fatal(err)
	}
	v, alice := startMediaView(t, ffmpegPath, func(*http.Request) int { return 0 })
	streamURL := strings.Replace(v.postMedia(alice, "3kaaaaaaaaaa2", "video/mp4", trimmed).Text("playlist"), "playlist.m3u8", "stream.mp4", 1)
	if err := os.WriteFile(filepath.Join(directory, "stream.mp4"), waitForMedia(t, streamURL, http.StatusOK), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"trimmed.mp4", "stream.mp4"} {
		if samples := runFFmpeg("-i " + name + " -f u8 -"); len(samples) == 0 || slices.Max(samples) > 130 {
			t.Errorf("%s has %d samples, expected only silence", name, len(samples))
		}
	}
}

func TestTranscodingsDelayNoOtherVideo(t *testing.T) {
	stubPath, err := filepath.Abs("testdata/ffmpeg-stub")
	if err != nil {
		t.Fatal(err)
	}
	v, alice := startMediaView(t, stubPath, func(*http.Request) int { return 0 })
	statuses, directories := make(chan int, 2), []string{t.TempDir(), t.TempDir()}
	waitForFile := func(directory, name string) {
		daemontest.WaitUntil(t, "the stub has created "+name, func() error { _, err := os.Stat(filepath.Join(directory, name)); return err })
	}
	for index, directory := range directories {
		playlistURL := v.postMedia(alice, fmt.Sprint("3kaaaaaaaaaa", index+2), "video/mp4", wrapInMP4("trimmed "+directory)).Text("playlist")
		waitForMedia(t, strings.Replace(playlistURL, "playlist.m3u8", "video.mp4", 1), http.StatusOK)
		go func() {
			response, err := http.Get(playlistURL)
			if err != nil || response.Body.Close() != nil {
				response = new(http.Response)
			}
			statuses <- response.StatusCode
		}()
		waitForFile(directory, "listed")
		waitForFile(directories[0], "started")
	}
	waitForMedia(t, v.postMedia(alice, "3kaaaaaaaaaa4", "video/mp4", wrapInMP4("video")).Text("playlist"), http.StatusOK)
	for _, directory := range directories {
		if err := os.WriteFile(filepath.Join(directory, "released"), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for range directories {
		if status := <-statuses; status != http.StatusOK {
			t.Errorf("the playlist of a trimmed video has status %d, expected 200", status)
		}
	}
}
