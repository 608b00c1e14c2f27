// The interceptor module for `separateChildStreams`. A module's path is the only option that reaches a bundle.
import type { WorkflowInterceptors } from "@temporalio/workflow";
import { createInterceptors } from "./workflow.js";

export const interceptors = (): WorkflowInterceptors => createInterceptors(true);
