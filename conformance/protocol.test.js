import { runConformanceTests } from "@durable-streams/server-conformance-tests";
import { inject } from "vitest";

// Subscriptions are not implemented, and one of their tests registers a webhook off loopback.
runConformanceTests({ baseUrl: inject("nodeUrls")[0], subscriptions: false });
