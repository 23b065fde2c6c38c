package query

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// loadStep is what the client process of BenchmarkLoad sends. It measures the second half of Duration.
type loadStep struct {
	Address         string
	Requests        []string
	ConnectionCount int
	Rate            int // Per second. At zero, each connection sends its next request at once.
	Duration        time.Duration
}

type loadResult struct {
	AnswerRate, RefusalRate, BodyBytes int
	// EarlyRefusalCount is that of the first half of the step. Latencies are those of answers, from the scheduled send.
	EarlyRefusalCount int
	Median, P99       time.Duration
}

// BenchmarkLoad offers reads over HTTP, at the multiples of the measured capacity in the environment variable LOADS,
// beside 8,000 commits/s. The client is another process, which runs on CLIENT_CPUS if that is set. Use -benchtime 1x.
func BenchmarkLoad(b *testing.B) {
	if os.Getenv("IS_LOAD_CLIENT") != "" {
		runLoadClient(b)
		return
	}
	node, readerCount := startBenchmarkNode(b), getSetting("READERS", 5000)
	node.compression = CompressAll
	method, params := cmp.Or(os.Getenv("METHOD"), "app.bsky.feed.getTimeline"), cmp.Or(os.Getenv("PARAMS"), "limit=30")
	step := loadStep{Address: strings.TrimPrefix(node.node.PublicURL, "http://"), ConnectionCount: 16 * runtime.GOMAXPROCS(0), Duration: 3 * time.Second}
	for index := range readerCount {
		read := node.newRead(b, 8+index*(syntheticAccountCount/readerCount), method, params)
		read.handler(&responseCounter{}, &read.request)
		step.Requests = append(step.Requests, fmt.Sprintf("GET /xrpc/%s?%s HTTP/1.1\r\nHost: %s\r\nUser-Agent: benchmark\r\nAccept-Encoding: gzip\r\nAuthorization: %s\r\n\r\n",
			method, params, step.Address, read.request.Header.Get("Authorization")))
	}
	node.partition.commitsPerSecond.Store(int64(getSetting("COMMITS", 8000)))
	runtime.GC()
	capacity := runLoadStep(b, "capacity", step).AnswerRate
	step.ConnectionCount, step.Duration = getSetting("CONNECTIONS", 1024), time.Duration(getSetting("SECONDS_PER_LOAD", 10))*time.Second
	for load := range strings.FieldsSeq(cmp.Or(os.Getenv("LOADS"), "0.3 0.85 1.4 2")) {
		factor, _ := strconv.ParseFloat(load, 64)
		step.Rate = int(factor * float64(capacity))
		runLoadStep(b, "load "+load, step)
		time.Sleep(time.Second)
	}
}

func runLoadStep(b *testing.B, name string, step loadStep) (result loadResult) {
	arguments := []string{os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkLoad$", "-test.benchtime=1x"}
	if cpus := os.Getenv("CLIENT_CPUS"); cpus != "" {
		arguments = append([]string{"taskset", "-c", cpus}, arguments...)
	}
	input, _ := json.Marshal(step) // Every field can be encoded.
	var output bytes.Buffer
	client := exec.Command(arguments[0], arguments[1:]...)
	client.Env, client.Stdin, client.Stderr = append(os.Environ(), "IS_LOAD_CLIENT=true", "GOGC=off"), bytes.NewReader(input), &output
	if err := client.Start(); err != nil {
		b.Fatal(err)
	}
	time.Sleep(step.Duration / 2)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	startCPU, start := getProcessCPUTime(), time.Now()
	time.Sleep(step.Duration / 2)
	cores, seconds := (getProcessCPUTime()-startCPU).Seconds()/time.Since(start).Seconds(), time.Since(start).Seconds()
	runtime.ReadMemStats(&after)
	if err := cmp.Or(client.Wait(), json.Unmarshal(output.Bytes(), &result)); err != nil {
		b.Fatalf("the client failed: %v: %s", err, &output)
	}
	fmt.Printf("%s: offered %d/s, %+v, %.2f cores, %.1f µs and %.0f allocated bytes per answer\n", name, step.Rate, result,
		cores, cores*1e6/float64(result.AnswerRate), float64(after.TotalAlloc-before.TotalAlloc)/seconds/float64(result.AnswerRate))
	return result
}

// readResponse returns the status line's code and the length of the body.
func readResponse(reader *bufio.Reader) (status, bodyBytes int, err error) {
	line, err := reader.ReadSlice('\n')
	if err == nil {
		status, err = strconv.Atoi(string(line[len("HTTP/1.1 "):][:3]))
	}
	for ; err == nil && len(line) > len("\r\n"); line, err = reader.ReadSlice('\n') {
		if value, isLength := bytes.CutPrefix(line, []byte("Content-Length: ")); isLength {
			bodyBytes, _ = strconv.Atoi(string(bytes.TrimSpace(value)))
		}
	}
	if err == nil {
		_, err = reader.Discard(bodyBytes)
	}
	return status, bodyBytes, err
}

// runLoadClient reads a loadStep from standard input, and writes its loadResult to standard error.
func runLoadClient(b *testing.B) {
	var step loadStep
	if err := json.NewDecoder(os.Stdin).Decode(&step); err != nil {
		b.Fatal(err)
	}
	var mutex sync.Mutex
	var result loadResult
	var latencies []time.Duration
	var connections sync.WaitGroup
	arrivals, start := make(chan time.Duration, 1+step.Rate*int(step.Duration/time.Second)), time.Now()
	sendRequests := func(socket net.Conn) {
		defer socket.Close()
		for reader := bufio.NewReaderSize(socket, 64<<10); time.Since(start) < step.Duration; {
			scheduled := time.Since(start)
			if step.Rate > 0 {
				if scheduled = <-arrivals; scheduled == 0 {
					return
				}
			}
			_, _ = socket.Write([]byte(step.Requests[rand.IntN(len(step.Requests))])) // The read reports a failure.
			status, bodyBytes, err := readResponse(reader)
			if err != nil || status != 200 && status != 503 {
				panic(fmt.Sprintf("status = %d, error = %v", status, err))
			}
			mutex.Lock()
			switch now := time.Since(start); {
			case now > step.Duration:
			case now < step.Duration/2 && status != 200:
				result.EarlyRefusalCount++
			case status != 200:
				result.RefusalRate++
			case now >= step.Duration/2:
				latencies, result.BodyBytes = append(latencies, now-scheduled), result.BodyBytes+bodyBytes
			}
			mutex.Unlock()
		}
	}
	for range step.ConnectionCount {
		socket, err := net.Dial("tcp", step.Address)
		if err != nil {
			b.Fatal(err)
		}
		connections.Go(func() { sendRequests(socket) })
	}
	for next := time.Since(start); step.Rate > 0 && time.Since(start) < step.Duration; time.Sleep(100 * time.Microsecond) {
		for now := time.Since(start); next < now; next += time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(step.Rate)) {
			arrivals <- next
		}
	}
	close(arrivals)
	connections.Wait()
	slices.Sort(latencies)
	count, seconds := len(latencies), step.Duration.Seconds()/2
	result.AnswerRate, result.RefusalRate, result.BodyBytes = int(float64(count)/seconds), int(float64(result.RefusalRate)/seconds), result.BodyBytes/count
	result.Median, result.P99 = latencies[count/2].Round(10*time.Microsecond), latencies[count*99/100].Round(10*time.Microsecond)
	_ = json.NewEncoder(os.Stderr).Encode(result) // The parent reports a missing result.
}
