export { createAnswerActivities, type ModelCall } from "./answer-activities.js";
export { AnswerClient, type AnswerClientOptions } from "./answer-client.js";
