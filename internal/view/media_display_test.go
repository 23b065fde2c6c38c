package view

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"image"
	"image/color"
	"image/jpeg"
	"image/png"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// wrapInMP4 returns the smallest header of a video, and then text on its own line, for testdata/ffmpeg-stub.
func wrapInMP4(text string) []byte {
	encodeBox := func(name string, content ...[]byte) []byte {
		payload := slices.Concat(content...)
		return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(8+len(payload))), []byte(name), payload)
	}
	track := encodeBox("trak", encodeBox("tkhd", make([]byte, 84)), encodeBox("mdia", encodeBox("hdlr", make([]byte, 8), []byte("vide"))))
	return append(encodeBox("moov", encodeBox("mvhd", make([]byte, 100)), track), "\n"+text...)
}

func checkFrame(t *testing.T, name string, frame image.Image, err error, expectedSize image.Point, expectedColor [3]int) {
	t.Helper()
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	size := frame.Bounds().Size()
	actual, difference := color.RGBAModel.Convert(frame.At(size.X/4, size.Y/4)).(color.RGBA), 0
	for channel, value := range []uint8{actual.R, actual.G, actual.B} {
		difference = max(difference, int(value)-expectedColor[channel], expectedColor[channel]-int(value))
	}
	if size != expectedSize || difference > 6 {
		t.Errorf("%s has the size %v and the color %v, expected %v and %v", name, size, actual, expectedSize, expectedColor)
	}
}

func TestVideosLookAsInChromium(t *testing.T) {
	ffmpegPath, directory, runFFmpeg := requireFFmpeg(t)
	v, alice := startMediaView(t, ffmpegPath, func(*http.Request) int { return 0 })
	green := [3]int{40, 180, 80}
	for index, test := range []struct {
		name, size, encoding string
		isRotated            bool
		// The color is that of the top left quarter. The stream is compared only if it has a size.
		posterSize, streamSize image.Point
		color                  [3]int
	}{
		{"portrait", "128x64", "-colorspace bt709", true, image.Pt(64, 128), image.Pt(64, 128), green},
		{"PCM audio", "128x64", "-colorspace bt709 -c:a pcm_s16be -f mov", false, image.Pt(128, 64), image.Pt(128, 64), green},
		{"wide pixels", "128x64", "-colorspace bt709 -aspect 3", false, image.Pt(192, 64), image.Point{}, green},
		{"HD without a matrix", "64x720", "", false, image.Pt(64, 720), image.Point{}, green},
		{"SD without a matrix", "720x64", "", true, image.Pt(64, 720), image.Point{}, [3]int{52, 201, 83}},
		{"Display P3", "128x64", "-colorspace bt709 -color_primaries smpte432", false, image.Pt(128, 64), image.Point{}, [3]int{0, 183, 69}},
	} {
		t.Run(test.name, func(t *testing.T) {
			// Only the left half is green. A rotation in the wrong direction moves it to the bottom.
			runFFmpeg("-y -f lavfi -i color=0x28b450:duration=0.2:size=" + test.size + ",format=rgb24,drawbox=x=iw/2:t=fill -f lavfi -i sine=duration=0.2 -vf scale=out_color_matrix=bt709,format=yuv420p " + test.encoding + " input.mp4")
			video, err := os.ReadFile(filepath.Join(directory, "input.mp4"))
			if err != nil {
				t.Fatal(err)
			}
			if test.isRotated {
				_, _ = binary.Encode(video[bytes.Index(video, []byte("tkhd"))+44:], binary.BigEndian, []int32{0, 1 << 16, 0, -1 << 16, 0})
			}
			embed := v.postMedia(alice, fmt.Sprint("3kaaaaaaaaaa", index+2), "video/mp4", video)
			poster, err := jpeg.Decode(bytes.NewReader(waitForMedia(t, embed.Text("thumbnail"), http.StatusOK)))
			checkFrame(t, "the poster", poster, err, test.posterSize, test.color)
			if test.streamSize == (image.Point{}) {
				return
			}
			stream := waitForMedia(t, strings.Replace(embed.Text("playlist"), "playlist.m3u8", "stream.mp4", 1), http.StatusOK)
			if err := os.WriteFile(filepath.Join(directory, "stream.mp4"), stream, 0o600); err != nil {
				t.Fatal(err)
			}
			frame, err := png.Decode(bytes.NewReader(runFFmpeg("-i stream.mp4 -frames:v 1 -c:v png -f image2pipe -")))
			checkFrame(t, "the stream", frame, err, test.streamSize, test.color)
			if listVideo := " -map 0:v -c copy -f streamhash -"; !bytes.Equal(runFFmpeg("-i stream.mp4"+listVideo), runFFmpeg("-i input.mp4"+listVideo)) {
				t.Error("the video was transcoded")
			}
			if len(runFFmpeg("-i stream.mp4 -f u8 -")) == 0 {
				t.Error("the stream has no audio")
			}
		})
	}
}

func TestProgressiveJPEGWithRestartMarkersIsServed(t *testing.T) {
	ffmpegPath, _, _ := requireFFmpeg(t)
	encoded, err := os.ReadFile("testdata/progressive-with-restarts.jpg")
	if err != nil {
		t.Fatal(err)
	}
	rotation := []byte("\xff\xe1\x00\x22Exif\x00\x00MM\x00\x2a\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x08\x00\x00\x00\x00\x00\x00")
	v, alice := startMediaView(t, ffmpegPath, func(*http.Request) int { return 0 })
	imageURL := v.postMedia(alice, "3kaaaaaaaaaa2", "image/jpeg", slices.Concat(encoded[:2], rotation, encoded[2:])).Text("images.0.fullsize")
	converted, err := jpeg.Decode(bytes.NewReader(waitForMedia(t, imageURL, http.StatusOK)))
	checkFrame(t, "the image", converted, err, image.Pt(32, 64), [3]int{40, 180, 80})
	waitForMedia(t, v.postMedia(alice, "3kaaaaaaaaaa3", "image/jpeg", encoded[:100]).Text("images.0.fullsize"), http.StatusUnprocessableEntity)
}

func TestOriginalThatIsNoMP4IsRefused(t *testing.T) {
	v, alice := startMediaView(t, "", func(*http.Request) int { return 0 })
	waitForMedia(t, v.postMedia(alice, "3kaaaaaaaaaa2", "video/mp4", []byte("no video")).Text("playlist"), http.StatusUnprocessableEntity)
}

func TestPlaylistNamesTheMatrixThatBrowsersAssumeForTheOriginal(t *testing.T) {
	ffmpegPath, directory, runFFmpeg := requireFFmpeg(t)
	video := runFFmpeg("-f lavfi -i color=size=64x64:duration=0.2 -pix_fmt yuv420p -movflags empty_moov -f mp4 -")
	v, alice := startMediaView(t, ffmpegPath, func(*http.Request) int { return 0 })
	streamURL := strings.Replace(v.postMedia(alice, "3kaaaaaaaaaa2", "video/mp4", video).Text("playlist"), "playlist.m3u8", "stream.mp4", 1)
	if err := os.WriteFile(filepath.Join(directory, "stream.mp4"), waitForMedia(t, streamURL, http.StatusOK), 0o600); err != nil {
		t.Fatal(err)
	}
	if description, _ := exec.CommandContext(t.Context(), ffmpegPath, "-i", filepath.Join(directory, "stream.mp4")).CombinedOutput(); !bytes.Contains(description, []byte("smpte170m")) {
		t.Errorf("the stream does not name BT.601: %s", description)
	}
}

func TestSlowVideosDelayNoOtherAccount(t *testing.T) {
	stubPath, err := filepath.Abs("testdata/ffmpeg-stub")
	if err != nil {
		t.Fatal(err)
	}
	v, alice := startMediaView(t, stubPath, func(*http.Request) int { return 0 })
	otherURL := v.postMedia(v.Host.CreateAccount("bob"), "3kaaaaaaaaaa2", "video/mp4", wrapInMP4("video")).Text("playlist")
	const slowCount = 3
	directory, statuses := t.TempDir(), make(chan int, slowCount)
	for index := range slowCount {
		playlistURL := v.postMedia(alice, fmt.Sprint("3kaaaaaaaaaa", index+2), "video/mp4", wrapInMP4(fmt.Sprint(index, "\nslow ", directory))).Text("playlist")
		waitForMedia(t, strings.Replace(playlistURL, "playlist.m3u8", "video.mp4", 1), http.StatusOK)
		go func() {
			response, err := http.Get(playlistURL)
			if err != nil || response.Body.Close() != nil {
				response = new(http.Response)
			}
			statuses <- response.StatusCode
		}()
	}
	daemontest.WaitUntil(t, "the stub has started", func() error { _, err := os.Stat(filepath.Join(directory, "started")); return err })
	waitForMedia(t, otherURL, http.StatusOK)
	if err := os.WriteFile(filepath.Join(directory, "released"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for range slowCount {
		if status := <-statuses; status != http.StatusOK {
			t.Errorf("a slow video has status %d, expected it to last until the other was served", status)
		}
	}
}
