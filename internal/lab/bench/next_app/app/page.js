import name from "./name"; // which the benchmark writes for each app

export const dynamic = "force-dynamic";

export default function Page() {
  return <h1>{name}</h1>;
}
