export const revalidate = 3600;

export default function News() {
  return <p>{`rendered ${Date.now()}`}</p>;
}
