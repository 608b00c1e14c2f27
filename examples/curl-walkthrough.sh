#!/usr/bin/env bash
# Plays a failed attempt, its retry and a zombie write with curl, and reads the result.
# Start a cluster with `bin/epochstream dev`, then run: examples/curl-walkthrough.sh [URL]
set -euo pipefail

url=${1:-http://127.0.0.1:4437}
stream=walkthrough/$(date +%s)-$$

# Usage: send_operation EXPECTED_STATUS OPERATION ATTEMPT_NUMBER [JSON_FIELDS]
send_operation() {
  local body="{\"stream\": \"$stream\", \"epoch\": [0, 1, $3], \"writer\": \"worker-$3\"${4:+, $4}}" reply
  echo "\$ curl $url/v1/attempts/$2 --json '$body'"
  reply=$(curl -sS "$url/v1/attempts/$2" -H 'Content-Type: application/json' -d "$body" -w ' (%{http_code})')
  echo "$reply"
  if [[ $reply != *"($1)" ]]; then
    echo "$2: expected status $1" >&2
    exit 1
  fi
}

read_path() {
  echo "\$ curl -N '$url$1'"
  curl -sSfN "$url$1"
  echo
}

print_step() {
  printf '\n# %s\n' "$1"
}

print_step "Attempt 1 stages part of an answer, and then its worker stalls."
send_operation 200 open 1 "\"startedAtMs\": $(date +%s)000"
send_operation 200 append 1 '"sequence": 0, "records": ["The capital", " is Sydney"]'

print_step "Staged records are not in the committed view."
read_path "/v1/stream/$stream"

print_step "The engine retries. Opening attempt 2 withdraws and fences attempt 1."
send_operation 200 open 2 "\"startedAtMs\": $(date +%s)000"
send_operation 200 append 2 '"sequence": 0, "records": ["The capital", " is Canberra."]'

print_step "A resend stores nothing twice."
send_operation 200 append 2 '"sequence": 0, "records": ["The capital", " is Canberra."]'

print_step "The first worker resumes as a zombie, and is refused."
send_operation 409 append 1 '"sequence": 2, "records": ["."]'

print_step "Attempt 2 prepares, reports completion to its engine, and commits."
send_operation 200 prepare 2 '"recordCount": 2, "close": true'
send_operation 200 commit 2

print_step "Readers get only the completed attempt, as JSON or as server-sent events."
read_path "/v1/stream/$stream"
read_path "/v1/events?stream=$stream"
