export { YjsProvider } from "./provider.ts";
export type { YjsProviderEvents, YjsProviderOptions, YjsProviderState } from "./provider.ts";
